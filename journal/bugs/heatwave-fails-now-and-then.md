# heatwave-fails-now-and-then

**Open, and not traced. Found by** `drills/heatwave.toml`, on gateways that lack CPU.

**Shows:** in some runs [hundreds of readings stay unacked](../leads.md). In two void ones, [36 and 42 overloads lasted over 2 s](../0.5-against-0.4.md), from a second after a disk got slow.
A tester saw each once in three runs with 40,000 devices, whose gateways shared a core with busy loops: 12,470 unacked readings, and an overload of 2.4 s.

**Likely cause** of the first, by reading: at 25 ms, one missing slot spoils a stretch's summary, so saved readings settle only as disputes, of which a gateway keeps few.

**Test:** the case `heatwave`, on 24 cores. It runs only by name, and has not been played as a case yet.
