# Regions of slow meters

## The problem

A new user enrolled 200 inverters with 1 s meters in a region of their own. After 80 s it had full coverage, no reserve and `NO CONTROLLER`. Dispatches were refused, and `status --wait` failed, which blocks every rolling restart.

Promise 5 says that a controller without fresh readings stops renewing. Votes were its only proof of freshness, and they also gave the frequency. So a region that could give no frequency got no lease, though a dispatch, a setpoint and a feeder's limit need none.

## What a command without an estimate rests on

| Option | Outcome |
|---|---|
| Let slow meters vote | On paper. A vote that is 1 s old would date a step too late, and 45% of such meters can keep a step from ever being followed |
| A sign of life to the relays, as a vote without a frequency | On paper. It needs new firmware, and agents of 0.5.1 must work |
| Hellos or tickets | On paper. A device whose meter has died still greets, and a ticket lasts for a minute |
| Any fresh load | On paper. A region of quick meters whose votes are lost has a broken path to its relays, or has lost its quorum. It would keep a controller and lose its loudest alarm, to no gain for the products that it has sold |
| **A fresh load of a feeder that has slow meters' tickets** | Built. A load has only new readings, with their mean age, and reaches all three controllers of the line already. No message is new |

The age is 3 s, for which a load already stands. A meter may leave gaps of 2.6 s and still be steered, so a lone one keeps its commands. With the hold of 2 s, that also rides out a gateway's or a site's loss: no device reverts in `rig/deterministic/tests/voteless.rs`.

It costs this: slow devices that can hear and can't be heard follow for up to 5 s after their last reading, where quick ones do for 2.3 s.

We dropped a quorum for those readings. The quorum of votes guards the estimate against liars. A liar who only keeps an operator's own order alive gains nothing, and the steering already allows for every device that obeys unheard.

## When votes come and go

- **Ending a response at the first missing vote** would turn each stall of 300 ms into a step of the whole region. Waiting for the whole hold would let the dispatch lapse with it. So a response outlasts its estimate by 1 s, which leaves devices two tries before their hold ends. With no response in force nothing waits.
- **A controller that has just started** waits as long. Before, the wait for an estimate happened to give it the census as well.
- **A controller that has lost only its own votes** must not keep the region. It gets a tenth of its points, so any rival that hears votes outdoes it, and it doesn't hand over gently.

## What the cluster says

The reserve is as true as before for all that doesn't answer the frequency. For the rest:

- The command's estimate is 0, which devices of every release already take for "none", and the API shows null.
- `status` says `NO FREQUENCY RESPONSE`. Sold FCR, FFR and droop count as missed and as a shortfall, the log leaves them out so that none is settled, and a prequalification test is refused.
- `RegionUncontrolled` no longer fires when a mixed region's quick meters vanish, so `RegionLostFrequency` does.

## Readings without a frequency

| Option | Outcome |
|---|---|
| Send 50 Hz, or the command's estimate | It falsifies the mean, the median and every export |
| Send them all as carried | The median leaves those out, but the mean doesn't, and no load has them |
| 0 for none | The 0 Hz of a sleeping inverter would pass for it, and its highest bit is the mark of a carried reading |
| **65,535 for none** | Built. It is SunSpec's own word for that. Gateways of 0.5.1 refuse it, and new ones do until the log has format 6 |

The mean needs the number of such readings in each window's totals. Those are sent and stored by position in four formats. Each has a varint for `eighths`, so the count travels in its high half, and totals without any keep their bytes.
The hot loops are as they were: `Spread::of` already finds the highest frequency, and turns to a cold path when that is 65,535.

**A trap:** the agent cast hertz to 16 bits, which saturates. A meter with a wrong scale that says 5,000 Hz was refused before, and would now have passed as one without a frequency. It checks the range first.

Such a device follows a response unchecked, since it has no meter to contradict it. To have it drop every response would have needed a further sum in the census and in each logged command, or the reserve would have been too high.
