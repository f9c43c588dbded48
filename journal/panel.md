# The panel, and votes with wrong dates

This estimator was replaced in 7b82507: see [known-meters.md](known-meters.md).

## The problem

0.2.0 had one knob, `sentinel_every`, for two rates. Firmware sent a routine sentinel once in that many windows, and might raise an
alarm 32 times as often. The knob had to be a power of three, so that devices with an old value still counted. That went wrong at both ends:

- **The burst.** A region sent 64 to 192 alarms a millisecond until its command came, and 60 in all are enough. Twelve regions on two
  relays offered seven times what their links carried, and the loop took 104 to 119 ms ([machines.md](machines.md)).
- **The calm.** To keep even that burst down, the routine sample was 400 to 1,200 votes a window. An edge without alarms, such as a
  small step or the end of a swing, then fell to the gateways' votes, 28 ms later.

## Options

| Option | Outcome |
|---|---|
| A smaller factor than 32 in the firmware | Not built. With the routine rate restored, firmware in the field would have sent 270 to 800 alarms a millisecond. The threefold steps would have stayed |
| Concentrators hold all alarms but their first | Not built. A concentrator sees only four for each relay in a whole burst, so it saves half, and none in the first milliseconds |
| Alarms only from fast links | Not built. It saves 62%, but fails in a region that has none |
| **Ask only some devices, and ask them often** (39d8eb1) | The welcome is for one device, so the relay can tell most of them 0. With `sentinel_every` 3, the old formula lets every member raise an alarm. Both rates are then exact, for all firmware, and the formula could go |

In the model, milliseconds to see a step among 330,000 meters on 200 feeders, as median / worst of 16:

| Members, turns | Routine votes a second | Alarms a millisecond | Healthy | No alarms | 5 mHz | 45% frozen |
|---|---|---|---|---|---|---|
| 0.2.0, with 100,000 meters and 20 runs | 2,100 | 62 | 9 / 11 | 37 / 43 | 51 / 106 | 36 / 40 |
| 5,100, 3 | 8,500 | 26 | 13 / 19 | 23 / 32 | 29 / 55 | 24 / 32 |
| 7,500, 5 | 7,500 | 38 | 11 / 17 | 25 / 37 | 33 / 59 | 23 / 35 |
| 7,500, 3 | 12,500 | 38 | 11 / 12 | 20 / 24 | 27 / 54 | 21 / 26 |
| 10,000, 5 | 10,000 | 50 | 10 / 11 | 19 / 31 | 28 / 49 | 21 / 32 |
| **7,500, 3, and the ranking below** | 12,500 | 38 | 9 / 11 | 18 / 23 | 27 / 54 | 18 / 22 |

The price is CPU. In the full fleet the relays went from 26 to 32 ns a reading, in one run each, of about 210 in all.

## Half of the feeders always look fast

I expected a region of any size to behave like one of 7,500. With 200 feeders it was 2 ms slower. The estimator assumes that the fastest
half of the feeders lies, and ranked them by the votes that it had seen. A feeder has 37 members, so half of them seem quick by luck, and more
votes from the same members never mend that.

Luck is already in the odds, since the panel is a random sample. So the ranking now subtracts the variance that chance explains, and lets no half
be more than one true deviation above the mean. That bound holds for any distribution, and is exact for two kinds of feeder. Liars on links without delay are
still caught: 49.9% of them moved no region in 40 runs of each kind and size.

## Who may know the panel

Whoever holds half of the panel moves the region, and that is 1% of a large one. So members are drawn by a lot that only relays can work out. It is the unused half
of the hash that gives the device's key. I first thought of using bits of the key itself, but being on the panel would then have disclosed them. The panel
creeps round once a day, which spreads the extra traffic, and changes 0.5% of it between two greetings.

A controller must know how many votes to expect. One of 0.2.0 would have misjudged the new relays, and the other way round, which liars could have used during an upgrade.
The relays' digests are therefore a new message. Mixed versions ignore each other's, and go by the gateways.

## Clocks that drift

The outside audit drifted devices and coordinators 1,000 ppm apart, which the promises allow. Devices set their clocks every 30 s, so their dates were off by up to 60 ms.
Votes are counted by date, and each millisecond of error cost the loop one: 100.5 ms after 26 s.

| Option | Outcome |
|---|---|
| Date votes by their arrival, or learn each member's error | Not built. Liars could then crowd into one millisecond, and a hundred devices would move any region |
| Learn each feeder's error | Not built. 15% of the feeders could line up their members in the same way |
| Learn one error for the region | Safe, but devices greet at different times, so their errors are spread over the whole range |
| Carry the time in commands | Not built. It shows a slow clock but not a fast one, unless every clock runs slow on purpose |
| **Members greet every 6 s** | There are few of them, so it costs little. The worst edge went from 100.5 to 58.4 ms with fast devices, and from 85 to 57.5 with clocks drifting apart |

A relay took any device that greeted again within 6 s for one in trouble, and sent it every renewal. That would have been every direct member. The span is now 5.5 s, and
a jump in the hellos' counter shows the tries that went to a silent relay.

Gateways' votes come from all meters, and keep the large error. With clocks 25 ms ahead, readings from before a step took the panel's estimate back. They now count only
from 60 ms after a move that the panel made (5d59189).

With 30% of frames held for 15 ms, the step took 15 ms to see. Only 38.5% of the votes were then early, and the estimator relied on no age with under 40%. It now takes 30%, and 11 ms.

## When few meters are left

The audit took 8,500 of a region's 9,000 meters offline, and the other 500 got their command after 105 to 118 ms. I suspected the thinner sample, but 17 votes
take only 30 ms there. The count of meters still heard was the cause: it had an allowance of a third, and the peak of a noisy count added as much again. The
minority of that electorate was nearly as large as all who could vote. The allowance now fades with the turnout. With 95% of 9,000 off, the model went from
42 / 88 ms to 39 / 58, and with 2,500 from 39 / 127 to 36 / 61. False activations stayed as they were.

With fewer still, the panel is the limit, since it is drawn from the enrolled meters. Of 40,000, with 4,000 left the edges took 64 to 69 ms (a void run), with 2,000 left 84 to 89, with 1,200 left
105 to 126, and with 400 left 148 to 190. 0.2.0 took 162 to 173 ms in that last case. **This is not fixed.** Two remedies were worked through and not built:

- A flag in commands that makes every meter a sentinel while few are heard. Flooded relays also hear few, and the flag would then feed the flood. When an outage ends, a
  whole region would be sending.
- Gateways that pass on every vote while few are heard. Their path takes 56 ms with 300 meters, so it would barely meet the 100. And a gateway that missed the request would leave its
  meters with a tenth of the say, so that liars on the others could pass for nine in ten. That trades a late command for a wrong one.

## Tried and dropped

In 2 to 7 runs of 100, 45% of liars that scatter still move a region if most of the honest meters are already off. 0.2.0 did the same. Counting every missing vote as honest, unless the
votes are unanimous, brought 7 down to 3, which may be noise, and made steps beside scattering liars up to a quarter slower. It was never committed.
