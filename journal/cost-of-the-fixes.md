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
