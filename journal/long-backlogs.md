# What a long backlog costs the simulator

Figures are thousandths of a core, from profiles on 6 cores of a shared Xeon (model 207), whose other cores were compiling.

## The problem

When a machine was briefly short of cores, the worst day with 4 million devices collapsed and stayed so. In that profile `tend_backlog` had 8.2% of the machine, over twice as much as the loop of samples, and `has_overdue` 1.4%.
[Late devices](late-devices.md) had made a device cheap that has no credit or no ack. These had both: their new readings were saved, and their old ones were not.

The drill here has 330,000 devices, whose two gateways run for a tenth of the time during 20 s. Calm would take about 640.

## What changed

| In every window | Now |
|---|---|
| A device counted its lost readings, up to 16, to see whether its credit covered them yet. With fewer, that walked the whole backlog, and the wake was never a plain one | `Holding` keeps the count until an ack or a retry may change it. Time doesn't, since all readings age alike |
| It looked for its newest settled reading, and at the one after, both far out of the cache | `Holding` keeps that sample time |
| A retry searched on for more readings than had been counted | It stops |
| A join or a headroom report fetched all ten lines of the contacts | What those need lies in the first three |
| The note of a chore was built on the stack and copied, which waited for all earlier writes | It is built in its place |

Devices send what they sent before: 48 random histories with 27,513 frames had the same frames and events in both builds. Debug builds hold both kept figures against a walk whenever they are used, and that caught a rule that was broken on purpose.
A device that saves its credit up now has 115 plain wakes in 201, and had 13.

One pair of runs, side by side:

| | Before | After |
|---|---|---|
| Seconds 12 to 20, all but the kernel | 1,046 | 883 |
| Of that, `has_overdue` | 83 | 0 |
| The chores' notes and fetches | 80 | Under 50 |
| The drain, all but the kernel | 1,629 | 1,593 |
| Of that, `tend_backlog` | 184 | 134 |
| The whole drill, ns a reading | 856 | 741 |

Both were void, with a lag of 9.2 and 6.3 ms. The later build also [spreads its fetches](fan-outs-in-columns.md#memory). An earlier pair, one after the other, showed the same for `has_overdue`, but no gain in all: 702 before and 793 after, while unchanged functions rose by up to a third.
The collapse itself was not played again.

## What stands in the way

- **An ack for a newer reading still starts one walk,** which is as long as the backlog while fewer than 16 readings are lost. That is half of what `tend_backlog` has left. A settled reading needs no time of sending, so those bits could say how many settled ones follow. That was not built.
- **Each summary is held against up to 100 readings,** which lie outside the home: 62 while the gateways starve, and 154 in the drain. That doesn't grow beyond two stretches. Bits for the unsettled readings would end it, but a home's 512 bytes are full.
- **New memory** took between 30 and 125. The reserve that a shard touches beforehand lasts for about 8 s without acks. Keeping freed memory from the kernel put that off by some seconds, and no more.
- The drain settles each old reading at about the cost of a new one's ack, and there are four times as many.
