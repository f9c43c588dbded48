# The overload drills at a load of 70%

## The question

[Quicker turns](turns-that-follow-the-link.md) and [32 sockets](ordered-sockets.md) had met most aims at a load of 38 to 57%. Do they at 70%? **Mostly not.**

## The runs

A release build with [bundles of 72 ms](longer-bundles.md), on 32 vCPUs of an AMD EPYC of family 25, which is Zen 3 or 4. It lacked the later "Relieve a gateway only into an heir that an underestimate would not saturate".
`drills/overload/table` played three troubles side by side, on nine cores each. `floods`, `ages` and `long-pause` had eight. The host withheld 140 CPU-seconds in 23 minutes.

The same fleet's load differed by up to a third from one run to the next, so the measured loads scatter. Every run with a report was safe, acked every reading and had no needless reversion. Its loop p99 was 62 to 71 ms.

| Drill | Load, % | Verdict | Live again, s | Drained, s | Taken, s | Owners moved | Needlessly `stale` |
|---|---|---|---|---|---|---|---|
| `pause` | 69, 70, 62 | Void, all three | 5.4, 9.2, 2.6 | 16.6, 18.1, 16.1 | 16, 18, 15.5 | 0 | Not judged |
| `long-pause`, once | 58 | Void | 60 | 79 | 78 | 0 | Not judged |
| `flood` | 91, 83, 70 | Void, **pass, pass** | 7.6, 0, 0 | 10.7, 3.9, 1.2 | 10, 0, 0 | 1, 0, 0 | 0 |
| `two-floods` | 56, 58, 57 | **Pass,** but at too low a load | 0 | 3.0, 2.0, 3.0 | 0 | 0, 1, 0 | 0 |
| `ages` | 68, 60, 74 | **Pass** | 0 | 7.6, 9.4, 9.3 | 8, 8.5, 9 | 0 | 0 |
| `heatwave` | 71, 66, 66 | Fail, **pass,** void | 7.1, 0, 14.1 | 11.5, 6.7, 21.7 | 10, 4, 14.5 | 77, 10, 4 | 764, 0, not judged |
| `site` | 68, 74, 63 | Fail | 2.7, 1.5, 2.3 | 11.5, 10.9, 15.0 | 7, 5.5, 6 | 61, 61, 60 | 983, 548, 571 |
| `loss`, which aims at 85% | 79, 91 | Fail | 12.2, 19.8 | 12.6, 19.3 | 9, 18.5 | 45 | 788, 843 |
| `restarts` | 60, 68, 68 | Fail | 7.0, 5.3, 9.2 | 15.9, 16.3, 17.4 | 11, 10, 11.5 | 360 to 368 | 4,220, 3,898, 6,447 |

**A third run of `loss` ended without figures,** apparently soon after its kill. Its logs were not kept, so the cause is unknown.

In the void runs the simulator was 13 to 357 ms late. After a pause an old reading cost 0.54, 0.64 and 0.63 of a live one, where 0.5 is the aim. No gateway grew by over 283 MB.

| `floods` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Load, % | 69 | 69 | 62 |
| Ten times the frames, marked: on time in the worst second, % | 99.94 | 99.97 | 99.94 |
| The same, unmarked | 67 | 99.5 | 98 |
| Capacity, million readings a second | 4.9 | 5.1 | 5.0 |
| On time with three times the devices, % of that | 98 | 93 | 93 |
| With five times | 81 | 78 | 86 |
| With ten times | 57 | 59 | 66 |
| Its worst second | 14 | 38 | 41 |
| Starved feeders in its 64 s | 0 | 0 | 0 |
| Afterwards, on their own feeders: on time in the worst second, % | 99.99 | 100 | 100 |
| Spread over all feeders | 53 | 99.7 | 97 |
| Largest server, MB | 1,158 | 985 | 1,000 |

[The refills](refill.md#figures) were of the same build.

## What they show

- **Goodput falls with the number of seats,** and not at the point of overload. Silent seats and feeders probably take the rest. That was not profiled at this size.
- **A loss makes other feeders late too.** In `site`, 144 to 176 of 180 feeders had a late window, and only 60 had to move. The gateways share one core, so an heir's extra work is everybody's.
- **Marks outlast their allowance** wherever a busy gateway dies or restarts: [marks-wait-for-refill](bugs/marks-wait-for-refill.md).
- **The judge's drain is too long for large fleets.** It counts any reading that is 2 s old, as one is that its link has lost twice. "Taken" is when old readings fell under 1% of the gateways' intake.
  The judge was left as it is. `site` would miss its 6 s in one run of three by that figure too.

## Earlier runs on a crowded Zen 5

- `pause` at 74% collapsed, and took 44 s. That found [pause-in-tick-drops-gateway](bugs/pause-in-tick-drops-gateway.md). No owner moved in the four pauses since.
- `loss` at 74% was live again after 1.2 s. The judge's drain was 11.9 s, and the backlog was taken after 4.5.
- `floods` on four cores was void, with 61% of the capacity and 1.3 GB.
- **`--share 0.25` is no substitute for a larger machine.** It ended at a load of 98% with only 78,000 devices, probably since most of a gateway's cost is then fixed.

## Separate machines

Two void runs of `site-storm` with 4 million devices had the quicker turns, and no needless mark. There the turns were not the limit: the survivors' load was 0.95 from 13 to 40 s, and their sockets of 4 MB overflowed.
They fetched only the page in each beat that repairs always get.
