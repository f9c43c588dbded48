# Cells and columns in the gateway

The goal was half of 0.4's CPU time for a reading. [gateway-cost.md](gateway-cost.md) has the first attempt, and [gateway-rhythm.md](gateway-rhythm.md) and [rarer-acks.md](rarer-acks.md) the other
parts of this one.

## The result: 0.77, a miss

Two gateways with 140,000 devices each, which is their load at half of the fleet, for 14 s on four cores of a busy machine. The runs alternated, and the gateway's crate had one codegen unit.
0.4 had 16, which may have cost it some time.

| | Gateways, ns a reading | Ack p99, ms | Window age p99, ms | Largest server, MB | Verdicts |
|---|---|---|---|---|---|
| 0.4.0 | 189, 209, 214 | 524 to 532 | 637 to 657 | 116 | Void, pass, pass |
| New | 160, 161, 163 | 872 to 881 | 658 to 665 | 134 to 140 | Pass, void, pass |

`storm.toml` at a third of its size took 257 ns against 379, in one run each, of which 0.4's was void. An earlier build took 294 against 450, and both passed.

**The final code was not timed at full size.** Two earlier builds were, with 16 codegen units on a Zen 3, and took 346 and 331 ns at half of the fleet. 0.4 took 319 to 327 in shorter runs on another such machine.
In those builds the sum of loads had become scalar, which costs about 40 ns, and is mended. The cipher is inlined only with one codegen unit, which is worth about 25 ns.

A full storm with a still earlier build, and an unfinished budget, took 23 to 47 s for its acks. The cause was not found. Besides the scalar loads, one suspect is that each socket had become a batch of its own, so the
helper threads were awaited eight times as often. A gateway that uses them reads all sockets at once again. That was not timed.

## The limit

One core of a Zen 5 at 3.6 GHz. AEGIS-128L takes 144 AES rounds for a short frame.

| | ns |
|---|---|
| 144 independent rounds | 20 |
| Opening a frame in a loop of its own, as the product is compiled | 32 |
| With everything inlined, and AVX-512 | 28 |
| The cipher for a reading: one opening, and 0.27 acks | 41 |
| The kernel for a reading: receiving 11, sending 9, waking 12, the log 6 | 38 |

Under the profiler 0.4 takes 228 to 241 ns in the small drill. Half of that leaves under 40 ns for all that the gateway does itself.

## What each change gained

Profiles of two gateways with 140,000 devices and 84 feeders each, on four cores that the whole drill shared, in ns a reading. The machine's other cores were busy, and one build's total varied from 157 to 170. So these are
the functions' own times.

| Part | Change | Before | After |
|---|---|---|---|
| Opening and taking a frame | One loop for a slot's usual readings. It puts off those of another slot, where it used to start again. All else is taken by a second function | 60 | 43 |
| Power by class | Out of that loop, into three columns that are summed with vectors | In the row above | 1.4 |
| Loads | AVX2 or AVX-512, chosen at run time by `multiversion` | 8.6 | 4.2 |
| Encoding | Cells of 16 bytes for rows of 24. A plane is gathered, summed with vectors, and then split. The bytes are the same | 16 | 11 |
| Summaries | Prints by vector, and the bits of 512 seats transposed at once | 8.1 | 4.6 |

The same functions, built for AVX2, were not timed alone.

## What failed

**Two passes, which I was sure of** (commit 99844d64). One loop opened 64 frames and did only what needs a header. A second accepted them, in any slot, with no set-up for a slot. That took 42 and 18 ns, as much as before.
The second loop had 200 instructions, and no cipher to hide behind. In the first, a buffer of 8 bytes in place of 6 made the compiler pass the plaintext through memory, which stalled for 7 ns.

**Working out a loop's addresses first.** Samples gather on the first load after a store whose address comes from memory, as if the host had turned off speculative store bypass. I did not confirm that. Three loops were
split to avoid it, and none gained: the encoder's history went from 5.1 to 6.4 ns, the grid from 2.3 to 3.1, and the sums of prints stayed at 3. Doing the fingerprint inside the history's loop did gain (4.4), since by itself the compiler had
vectorised it badly.

**Columns by seat as the intake's store** were worked through, and not built. They would spare the grid, about 3 ns. But a train touches nearly every cache line of a column, where a list is written in order, and memory would follow
the seats and not the readings. Old readings would still need a list.

**Live batches gain nothing behind concentrators:** 167 ns against 157 to 170. The cipher falls to 14 ns, because a second caller doesn't get it inlined. Sorting the readings into their windows, short runs, and seven thin
planes in each block take the rest. Taking five readings in one visit of their seat might save 20 ns, and was not built.

**Direct devices** cost 3.6 µs a reading with 8,000 on a gateway. The kernel has 2.8 µs of that, and sending acks alone 1.5, which on loopback includes waking the receiver. The gateway's own largest part was waiting
for each frame's seat (0.2 µs), which is now loaded ahead. The total went from 3.76 to 3.64 µs in one run each, which is within the noise.

## What is left

| Part | ns |
|---|---|
| Opening and taking a frame, and reports | 49 |
| Kernel | 42 |
| Drafting acks, with their summaries | 12 |
| Sealing acks | 11 |
| Encoding | 13 |
| Links and log, outside the kernel | 8 |
| Loads and power | 6 |
| Splitting datagrams, and warming their feeders | 5 |
| Copying memory, and the allocator | 5 |
| All else, under 1 each | 11 |
| All | 162 |

## Memory

A ledger kept 272 bytes for each window of each feeder, whatever its size. An entry is now one cache line. Its sums are packed as varints once they are 20 s old, and intervals and conflicts are kept only where there are any.

A gateway whose copy was gone kept, in each of 75 waiting commits of each feeder, the totals of the fifty windows that its summaries cover. I first kept only their counts. The deterministic simulation then
showed acked readings that were never published: a summary can ack what a lost commit had, so its commit must publish that too. Now a commit leaves those summaries out once its copy is 4 s overdue.
With 300 feeders of one device, and no copy for three minutes, a gateway takes 188 MB, where it took 306.

A full gateway's peak did not fall. Drafts of acks and commits' messages caused four fifths of its page faults, so those are now reused, or sized at once. That made no difference that the runs could show.
