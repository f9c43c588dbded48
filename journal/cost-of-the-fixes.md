# What the fixes of 0.5.1 cost

Several fixes lie on the path of a reading or a command. Gateways answer more joins, reach their files through the folder's handle, and pass their silent seats on. Controllers size an order anew.

`drills/measure` played `storm` with release builds on an idle VM with 32 vCPUs of an AMD EPYC. The two commits took turns, three times. All six runs passed.

| Figure | 0.5.0 (3783b093) | With those fixes (87e1a7d2) |
|---|---|---|
| Loop p99, ms. The raw one is the same | 67.4, 64.2, 64.4 | 63.7, 63.1, 64.7 |
| Million readings a server CPU-second | 2.18, 2.38, 2.40 | 2.37, 2.35, 2.35 |
| A gateway's ns for a reading | 341, 307, 306 | 309, 310, 310 |
| Ack p99, s | 3.9, 3.4, 3.1 | 2.9, 3.1, 3.2 |
| Backlog drained, s | 3.1, 3.3, 2.6 | 2.2, 2.7, 2.8 |

At the median a core serves 1% fewer readings, which is within the spread of 0.5.0. The fixes to orders, leases, relays and the catalogue came after that commit, and are not in these figures.

A second comparison had those too (58bddbfa), on a host that other machines disturbed. `steady`, `pause` and `storm` passed three times, and `heatwave` twice with one void run.

| `storm` | 0.5.0 | 58bddbfa |
|---|---|---|
| Loop p99, ms | Void, 63.9, 64.1 | 66.4, 64.1, 68.7 |
| Million readings a server CPU-second | Void, 2.18, 2.31 | 1.97, 2.23, 2.03 |
| Ack p99, s | Void, 5.4, 3.0 | 8.4, 3.5, 9.3 |
| CPU-seconds that the host withheld | | 16, 3, 35 |

A third had the fixes of wrong power, marks and overload. Figures are million readings a server CPU-second, unless they say otherwise.

| Drill | 0.5.0 | f25ba015 | ef7695e7 |
|---|---|---|---|
| `steady` | 1.08, 1.25, 1.18 | 1.07, 1.13, 1.10 | |
| `pause` | 0.66, 0.73, 0.72 | 0.62, 0.67, 0.65 | |
| `heatwave` | One pass, two void | One pass, and two void with 740,914 and 448,835 reversions | |
| `storm` | 2.01, 2.26, 2.42 | 1.48, 2.26, 1.69. **The first and last were not live** | |
| Its ack p99, s | 9.3, 3.4, 2.7 | 18.4, 3.4, 24.4 | |
| CPU-seconds that the host withheld from it | 62, 1, 1 | 100, 3, 107 | |
| `storm` again, with six passes | 1.92, 2.24, 2.25 | | 2.16, 2.35, 2.07 |
| Its loop p99, ms | 69.8, 65.5, 65.4 | | 64.4, 64.2, 69.7 |
| Its ack p99, s | 9.3, 3.5, 3.6 | | 4.4, 3.1, 8.3 |
| CPU-seconds withheld | 19, 4, 2 | | 3, 2, 11 |

So acks slow down whenever the host withholds time, in both releases.

## Recovery

Disturbed runs of f25ba015 had suggested that gateways recover worse than in 0.5.0. `storm` was not live in two of three, with 100 CPU-seconds withheld, and two void runs of `heatwave` had 740,914 and 448,835 reversions.
No comparison bore that out, so the four suspected commits were not tried one by one.

**On starved cores,** one run each, on a busy machine. All are void. In the last two drills, four gateways shared a core with 15 busy loops. Each cell has the ack p99, the reversions, and how late the simulator was.

| Drill | 0.5.0 | ef7695e7 | With [cheaper moves](cheaper-moves.md) |
|---|---|---|---|
| `worst-day-eighth` | 24 s, 1.8 million, 2.2 s | 38 s, 2.0 million, 4.7 s. [One false activation](bugs/worst-day-collapses.md). A second run was never steady | Never steady |
| `storm`, 60,000 devices | 13 s, 0, 22 ms | 11 s, 0, 43 ms | 14 s, 0, 429 ms |
| `heatwave`, 40,000 devices | 26 s, 130,559, 0.9 s | 24 s, 75,238, 1.0 s | 21 s, 119,985, 1.6 s |

So devices revert in every build once the simulator is a second late. With 400,000 devices on four cores, `storm` never became steady in two runs of each older build.

**On an idle VM** as above, release builds took turns three times. The host withheld at most 6 CPU-seconds from a drill. All runs were safe, and none had a reversion. The last two drills ran side by side, on 4 and 20 cores.

| Drill | Figure | 0.5.0 | With cheaper moves |
|---|---|---|---|
| `storm` | Verdict | Pass, three times | Pass, three times |
| | Loop p99, ms | 67.7, 66.8, 64.5 | 64.0, 66.1, 69.1 |
| | Ack p99, s | 7.6, 8.7, 2.8 | 5.5, 4.1, 10.1 |
| | Drained, s | 1.9, 2.5, 2.5 | 2.4, 6.5, 3.2 |
| | On one copy, s | 17.6, 7.5, 17.6 | 17.5, 18.7, 17.5 |
| | Million readings a CPU-second | 2.14, 1.99, 2.47 | 2.19, 2.11, 2.06 |
| `heatwave` | Verdict | Pass, pass, not live | Pass, void by 0.4 ms, pass |
| | Loop p99, ms | 74.8, 81.9, 67.0 | 84.1, 91.6, 67.6 |
| | Ack p99, s | 2.1, 2.0, 2.1 | 2.7, 2.1, 2.1 |
| | Drained, s | 13.4, 5.1, 2.6 | 7.2, 3.7, 3.9 |
| | On one copy, s | 10.3, 22.5, 21.7 | 9.3, 5.2, 6.1 |
| | Million readings a CPU-second | 2.91, 3.05, 3.52 | 3.01, 2.88, 2.92 |
| `worst-day-eighth` | Verdict | Void, live and late, three times | The same |
| | Loop p99, ms | 131, 128, 141 | 149, 153, 134 |
| | Drained, s | 2.1, 1.7, 2.2 | 2.1, 2.1, 2.5 |
| | Million readings a CPU-second | 2.31, 2.23, 2.27 | 2.05, 2.13, 2.13 |
| `overload/pause` | Verdict | Not live, and the third void | Not live, three times |
| | Load | 65%, 78%, 77% | 61%, 67%, 70% |
| | Thousand devices | 823, 884, 834 | 678, 745, 739 |
| | Live again, s | 38, never, never | 38, 37, 37 |
| | Drained, s | 53, never, never | 43, 66, 57 |
| | Million readings unacked | 0, 25, 33 | 0 |

At the median a core serves 1, 4 and 6% fewer readings in the first three drills. Only the last is outside the range of 0.5.0, and it is not traced to any one fix. `storm` drains more slowly in two runs.
The pause's loads differ too much to rank the builds. In these runs a gateway's repeated heartbeats always counted, and its reports had no longer wait.

**With carried readings, padded probes and the fixes of steering** (68621aca), `storm` passed in all six runs, on the same kind of VM.

| Figure | 0.5.0 | 68621aca |
|---|---|---|
| Loop p99, ms. The raw one is the same | 75.5, 64.1, 64.0 | 65.0, 65.8, 64.9 |
| Ack p99, s | 9.6, 3.0, 3.2 | 4.9, 2.8, 3.4 |
| Million readings a CPU-second | 1.99, 2.35, 2.44 | 2.14, 2.33, 2.27 |
| A gateway's ns for a reading | 369, 310, 298 | 339, 312, 317 |
| A controller's | 26, 24, 23 | 28, 26, 27 |
| CPU-seconds withheld | 28, 1, 3 | 16, 1, 2 |

**With the last fixes** (98ed80b7), the host withheld so much processor time that only one run of each build passed. One change of the gateways came later, and is not timed.

| Figure | 0.5.0 | 98ed80b7 |
|---|---|---|
| Verdict | Void, pass, not live | Void and not live twice, pass |
| CPU-seconds withheld | 81, 27, 183 | 368, 486, 27 |
| Loop p99, ms. The raw one is the same | 78.7, 64.8, 93.9 | 88.2, 91.8, 67.9 |
| Ack p99, s | 11.9, 4.9, 32.6 | 25.8, 19.9, 4.2 |
| Million readings left unacked | 0 | 25, 77, 0 |
| Million readings a CPU-second | 1.68, 2.15, 1.74 | 1.59, 1.24, 2.06 |

The two passes lost the same time to the host. In them the fixes cost 4% of the readings a core serves, and 3 ms of the loop. The two collapses lost at least twice as much time as any run of 0.5.0, so they don't rank the builds.
