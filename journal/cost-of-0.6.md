# What the designs of 0.6 cost

The join by seat, the saved roster and the committed folders add work. `drills/measure` played `storm` (1.2 million devices) on release builds of a3ccbe98 and 020ffeab in turn, three times each, on 32 idle vCPUs of an AMD EPYC.
The host withheld 1 to 3 CPU-seconds in each run. All six passed.

| Figure | 0.5.1 | 020ffeab |
|---|---|---|
| Million readings a CPU-second | 2.10, 2.22, 2.34 | 2.00, 2.10, 2.11 |
| Loop p99, ms. The raw one is the same | 66.9, 63.7, 65.0 | 67.6, 64.0, 66.0 |
| Ack p99, s | 4.8, 4.0, 2.6 | 5.2, 4.5, 3.5 |
| Window p99, s | 4.9, 4.2, 2.4 | 7.0, 5.9, 4.1 |
| Gateways, ns a reading | 350, 328, 310 | 358, 341, 338 |
| Relays, ns a reading | 61, 58, 56 | 73, 69, 70 |
| Largest server, MB | 384, 384, 379 | 412, 413, 415 |

So a core serves about 5% fewer readings. The relays' 12 ns are outside the release's range, and are most likely the gateways' reads of the registers. No change was timed by itself.
Windows came 1.7 to 2.1 s later at p99 in each pair, which is not traced.

On the same build, `steady` and `pause` passed once each, at 60.6 and 59.3 ms. `heatwave` passed twice, at 63.8 and 72.5 ms, and was void once: safe, live and on time at 69.7, but its simulator was 5.1 ms late, against 5.

`audit/roll` from 0.5.1 to 07e88043 passed on that processor, with 100,000 devices and the `cases` profile: 173 million readings, all acked, a loop p99 of 65.2 ms, and none of 565 orders refused.
With its default of 400,000, the cluster of 0.5.1 didn't become steady in the one try, in which the host withheld 78 CPU-seconds.

On 4124d72e, all four drills passed twice, on another such machine and with no run of the release beside them:

| Drill | Loop p99, ms | Ack p99, s | Million readings a CPU-second | CPU-seconds withheld |
|---|---|---|---|---|
| `steady` | 60.6, 61.8 | 0.9, 0.9 | 0.91, 1.09 | 0, 0 |
| `pause` | 59.9, 59.2 | 0.9, 0.9 | 0.56, 0.64 | 0, 0 |
| `storm` | 65.6, 66.3 | 11.0, 8.8 | 1.86, 1.94 | 6, 39 |
| `heatwave` | 72.8, 68.2 | 2.2, 1.7 | 2.63, 2.78 | 15, 5 |

The storm's acks took twice as long as above. The host withheld more, and a further regression is not ruled out.
