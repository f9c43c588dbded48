# The storm and half the fleet, at the freeze

Old is 1d9787c (0.4), A is 84cec201, and B is the later c35ec497. [The build and the method](storm-and-half-fleet.md#method) are as before, and live batches are off.
Old and A took turns on one machine. B then ran alone on another, with `steady` first, so its figures don't show a gain or a loss against either.

- All 21 drills were safe and live, and left no reading unacked.
- A passed all six, the half fleet included, where its servers took 2.48 million readings a CPU-second at the median, against 1.68 million.
- It pays for that there: ack p99 rose from 522 to 872 ms with [rarer acks](rarer-acks.md), and the largest server from 252 to 348 MB.
- **B's first half fleet is void, and one of its six edges was late.** The host withheld 58.6 s of CPU time in that run, and 1.2 to 4.5 s in each of the others.
- B's second storm was on one copy for 17.6 s, against 5.2 to 7.4 s in the other storms of A and B, and 7.6 to 10.6 s in the old ones. That was not traced.

Lag, loop, ack and window age are p99. The worst edge's raw p99 equals the scored one in every drill. The last six columns are ns a reading.

| Drill | Run | Verdict | Simulator lag, ms | Loop, ms | Ack, ms | Window age, ms | Drain, s | Largest server, MB | Million readings a server CPU-second | Gateway | Aggregator | Controller | Relay | Coordinator | Simulator |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| storm | old 1 | pass | 2.70 | 70.4 | 13,238 | 30,458 | 8.4 | 431 | 1.41 | 489 | 28 | 52 | 110 | 30 | 1,839 |
| storm | A 1 | pass | 1.73 | 64.5 | 3,310 | 3,316 | 2.0 | 366 | 2.36 | 300 | 17 | 37 | 54 | 16 | 1,173 |
| storm | old 2 | pass | 1.98 | 62.3 | 11,338 | 30,058 | 7.4 | 380 | 1.61 | 408 | 25 | 50 | 107 | 32 | 1,588 |
| storm | A 2 | pass | 1.90 | 65.7 | 5,964 | 6,714 | 2.9 | 374 | 2.21 | 318 | 21 | 38 | 58 | 18 | 1,261 |
| storm | old 3 | pass | 1.95 | 62.0 | 11,141 | 30,367 | 3.6 | 404 | 1.65 | 391 | 25 | 49 | 108 | 33 | 1,560 |
| storm | A 3 | pass | 1.70 | 64.0 | 3,260 | 2,952 | 2.8 | 364 | 2.45 | 287 | 18 | 35 | 52 | 16 | 1,121 |
| storm | B 1 | pass | 2.38 | 65.2 | 4,555 | 5,056 | 2.6 | 378 | 2.05 | 356 | 21 | 27 | 64 | 19 | 1,384 |
| storm | B 2 | pass | 1.85 | 66.2 | 3,424 | 3,445 | 1.4 | 369 | 2.24 | 321 | 20 | 27 | 62 | 18 | 1,299 |
| storm | B 3 | pass | 1.78 | 64.5 | 3,031 | 2,752 | 2.1 | 366 | 2.43 | 298 | 17 | 24 | 56 | 17 | 1,199 |
| fleet | old 1 | pass | 4.03 | 78.5 | 524 | 704 | | 254 | 1.69 | 289 | 39 | 98 | 133 | 34 | 1,005 |
| fleet | A 1 | pass | 3.23 | 68.7 | 877 | 650 | | 356 | 2.47 | 237 | 27 | 57 | 72 | 13 | 892 |
| fleet | old 2 | pass | 3.93 | 95.6 | 516 | 711 | | 247 | 1.59 | 306 | 43 | 106 | 140 | 36 | 1,075 |
| fleet | A 2 | pass | 3.28 | 68.8 | 872 | 657 | | 344 | 2.48 | 230 | 29 | 57 | 74 | 13 | 878 |
| fleet | old 3 | **void** | 5.08 | 76.4 | 522 | 740 | | 252 | 1.68 | 288 | 40 | 100 | 134 | 34 | 1,008 |
| fleet | A 3 | pass | 3.00 | 68.6 | 872 | 648 | | 348 | 2.57 | 223 | 27 | 55 | 71 | 13 | 860 |
| fleet | B 1 | **void, late** | 6.10 | 105.4 | 885 | 728 | | 347 | 2.08 | 299 | 33 | 47 | 86 | 16 | 1,039 |
| fleet | B 2 | pass | 3.10 | 67.5 | 872 | 696 | | 352 | 2.74 | 219 | 26 | 38 | 69 | 13 | 853 |
| fleet | B 3 | pass | 3.28 | 70.0 | 872 | 695 | | 350 | 2.53 | 237 | 28 | 41 | 76 | 14 | 934 |
| steady | B 1 | pass | 1.33 | 60.6 | 860 | 566 | | 88 | 1.17 | 244 | 92 | 169 | 221 | 127 | |
| steady | B 2 | pass | 1.30 | 61.3 | 860 | 559 | | 90 | 1.20 | 240 | 90 | 162 | 216 | 124 | |
| steady | B 3 | pass | 1.25 | 60.2 | 856 | 556 | | 90 | 1.27 | 224 | 90 | 149 | 207 | 117 | |
