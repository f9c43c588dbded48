# Winning back the bounds of steering

[The loops of 0.5](feed-forward.md) passed only with [looser tests](changed-tests/steering.md). With each demand put back, eight tests failed. Every change below was tried behind a switch, against all tests of `steering`.

| Demand | Missed by | Cause | Change |
|---|---|---|---|
| A pushed feeder stays over 90% while devices join | 13% | Newcomers got only the free room, in case the others let go slowly | Devices whose hellos state a delay of at most 100 ms give up their room at once. It stays at 97% |
| A dispatch by devices that are 40% off is within 5% after 5 s, and after a takeover from 8.6 s on | 6.5% | Each correction of the gain waited 2.7 s for the last one's order to be forgotten | An order is forgotten once devices have moved away from it, and a new one has been steady for a second plus their stated wait |
| Chargers keep 95% of the limit | 94.1% | Extra relief for slow devices came twice as fast as it went | It goes as fast |
| Headroom that returns is no demand | 92.9% | Its outdated report passed for a rising demand, and got a tenth of the limit in advance | Not in the round in which the headroom is new |
| A dispatch is met 0.5 s after the headroom returns | 97% | Returns waited 90 ms for the next stocktaking | That shifts until it comes just after a round of returns. With many relays the gain is small |
| An overload ends in 2 s | 7 seeds of 1,000 | Relief in advance was for slow devices or for a rising demand, whichever was more | It is for both. [Two seeds are left](bugs/overload-ends-late-rarely.md) |

Batteries that claim 3,000 times the truth [still miss](bugs/false-headroom-delays-full-order.md) their demand.

The shifted stocktaking broke two tests that had passed by its phase. A device was missed after one to two spans, which is now one to one and a half. And a gain that was measured too early now returns towards 1 as soon as a steady order shows that.

## What failed

| Attempt | Outcome |
|---|---|
| Take relief back from outdated devices without patience | Devices that wait 2 s reached 273% of the limit |
| Relief in advance only if the floor has risen | A push that a rising demand took past the limit lasted 2.7 s |
| Relief in advance even where a push explains the excess | One seed fewer is late, but feeders with a demand of half their limit are curtailed |

## Cost

The first version let quick devices give up their room after both relays had restarted too. Some got no commands then, and the case `forgotten-devices-overload-feeder` reached 145%. No room is taken from them now while returns are added.
A device that loses its link just as others join still keeps its room for up to 2 s, on top of theirs.

A device that states under 100 ms and lets go slowly can now overload its feeder beside newcomers, until it has let go. Beside devices that state more, a pushed feeder still dips for about a second.

## Leads that were traced

| Lead | Finding |
|---|---|
| Relief overshoots when cars plug in | Chargers count as slow, and get twice the excess so that it ends within 2 s. From 160%, ones that lag by 2 s dip to 73% for 1.3 s. Quick ones dip to 35% for 0.3 s, and quick batteries not at all. Going by the stated delay would trust a figure that the example device has at 20 ms for any class |
| With deaf devices, a dispatch is at 65% after a resume | It is, for 3.3 s, with 35% deaf. Nothing shows in a stop whether they hear again, and they would then push at once. So they are made up for anew, within the promised 6 s |
| Exchanged devices cut a dispatch for 11 s | That was before 0.5.0. The case `exchanged-running-devices-cut-dispatch` is right |
| Revoking 10 of 30 running devices beside a dead relay gave 43 kW of 30 | That was before 0.5.0 too. One run on real processes now peaked at 30.06 kW. It was then short by their part for the 17 s that were watched, as it is for any silent device with a ticket |
