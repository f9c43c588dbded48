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
