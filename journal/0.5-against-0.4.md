# 0.5 against 0.4

The redesign had been tested only in simulations and in small drills. These are its first runs with an optimised build at full size.
**The loop is about as quick as before, but `storm` has got worse and fails.**

## Method

0.4 is 1d9787c. Both were built with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked -p nordlicht`, which is quicker to build than the release profile.
They ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC vCPUs. Each drill had its own network namespace. Every run is listed, in order, and **all that reported were safe**.

## The small drills and the storm

0.5 is dff29788. `storm` had all cores. The others had 8 each, and those of 0.5 ran side by side, while 0.4 played `steady` alone. So that comparison leans against 0.5. No run was void, and none left a reading unacked.

| Drill | Release | Verdict | Loop p99, ms | Ack p99, s | Million readings a server CPU-second | Backlog drained in, s |
|---|---|---|---|---|---|---|
| `steady` | 0.4 | Passes | 58.9, 58.5, 59.8 | 0.52 | 0.76, 0.79, 0.68 | |
| `steady` | 0.5 | Passes | 58.9, 58.9, 59.8 | 0.52 | 0.66, 0.67, 0.63 | |
| `pause` | 0.5 | Passes | 58.1, 58.4, 58.6 | 0.51 to 0.52 | 0.45, 0.44, 0.42 | 0 |
| `meters` | 0.5 | Passes | 62.5, 63.9, 67.3 | 0.52 | 0.74, 0.72, 0.69 | 0 |
| `blackout` | 0.5 | Passes | 58.2, 58.1, 58.6 | 6.2 to 6.3 | 0.45, 0.44, 0.42 | 4.0, 3.5, 3.1 |
| `storm` | 0.4 | Passes | 64.9, 62.7, 62.5 | 12.5, 10.6, 11.6 | 1.44, 1.65, 1.54 | 8.6, 2.2, 7.3 |
| `storm` | 0.5 | **Not live** | 63.9, 70.8, 68.2 | 20.7, 18.4, 23.7 | 1.10, 1.17, 1.10 | 19.3, 16.0, 18.8 |

The raw p99 equals the scored one, but in `meters`, whose controller is paused at an edge: 200, 205 and 192 ms. Takeovers took 207 to 223 ms.
In `steady` and `meters`, windows came within 0.62 s at p99.

`storm` fails because 3,065, 260 and 6,246 answers were `stale` over 3 s after the last fault, from 21.1, 22.1 and 24.0 s on.

### Why the storm drains slowly

One more run logged each gateway's budget. It was of e9fee6da on 24 cores, and void by 1.9 ms, so its stale answers were not judged. It drained in 23.7 s. The lost gateway returns at 18 s.

| Seconds | The three heirs: busy | Their credit | The returned gateway: busy | Its devices |
|---|---|---|---|---|
| 0 to 4 | 59% | 3 to 4 | 59% | 300,000 |
| 14 to 18 | 93 to 94% | 0.3 | | |
| 18 to 22 | 88 to 89% | 0.4 | 11% | 0 |
| 22 to 26 | 86 to 87% | 0.3 to 0.4 | 16% | 0 |
| 26 to 30 | 79 to 81% | 0.5 to 0.6 | 11% | 0 |
| 30 to 34, after sampling | 64 to 68% | 2 to 3 | 36% | 97,000 |

So the returned gateway idles for 12 s beside three that can hardly drain. The likely cause is that three rules of [calm placement](calm-placement.md) leave a gap. The credit holds a gateway with a backlog at 88%.
Relief starts only at 90%. And a gateway with a backlog takes no part in evening out. The next thing to try is to relieve one that is behind whenever another has room.

The credit did not swing in these means of 4 s. A run with 0.4's least credit of 1 was cut off before it reported, so that suspect is not cleared. Nor is it known how much of the higher cost is protocol 3's own.

## The heatwave and a common pause

0.5 is e9fee6da. `heatwave` had 24 cores, and the pause ran beside it on the other 8. **Most of these runs are void, so they rank nothing.** That was too few cores for the simulator, and
during the first two runs of 0.4 and the first of 0.5 the host withheld 461, 119 and 127 CPU-seconds. An earlier `heatwave` of 0.4 on all cores left only hundreds of readings unacked.

| `heatwave` | Simulator's lag p99, ms | Verdict | Loop p99, ms | Ack p99, s | Million unacked |
|---|---|---|---|---|---|
| 0.4 | 960 | Void, not live, late | 2,209 | 51 | 158 |
| 0.4 | 9.7 | Void, not live | 85.8 | 45 | 154 |
| 0.4 | 3.5 | Not live | 68.1 | 41 | 59 |
| 0.5 | 774 | Void, not live, late | Infinite | 46 | 79 |
| 0.5 | 42 | Void, not live: 36 overloads of feeders for over 2 s | 73.8 | 30 | 0 |
| 0.5 | 142 | Void, not live: 42 such overloads | 97.3 | 33 | 0 |

The overloads began at 13 s, a second after the disk got slow, and the first were 8 to 9% beyond the limit. They were not traced. Only the first two findings of each run were kept, so 0.4 may have had them too.

In the pause, three gateways with 350,000 devices on 210 feeders share one core, and are all paused from 4 to 14 s of 55. The other servers share a second core, and the simulator has six.

| Pause | The gateways' core before it | Simulator's lag p99, ms | Verdict | Ack p99, s | Million unacked | Drained in, s |
|---|---|---|---|---|---|---|
| 0.4 | 47% | 838 | Void, not live, late | 66 | 37 | Never |
| 0.4 | 50% | 883 | Void, not live, late | 64 | 36 | Never |
| 0.4 | 42% | 4.0 | Passes | 40 | 0 | 61.7 |
| 0.5 | 64% | 838 | Void, not live, late | 35 | 0 | 54.6 |
| 0.5 | 54% | 582 | Void, live, on time | 22 | 0 | 41.4 |
| 0.5 | 55% | 826 | Void, not live, late | 27 | 0 | 45.8 |

0.5 acked everything each time, and no window was reported as left stale. But its simulator fell far behind even when the host was calm, which 0.4's did not, and in two runs devices reverted
and missed the three edges after the pause. Whether the simulator alone is to blame is open. On the calm host the same fleet kept the gateways about 30% busier than with 0.4.
