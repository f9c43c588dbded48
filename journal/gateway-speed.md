# Making the gateway cheap

## The problem

Gateways are three quarters of the servers' CPU. At the baseline one cost about 300 ns a reading, and the whole budget
is 250. All profiles here are `perf record` on a gateway of a running drill with about 285,000 devices, or 142,000 where
the machine was shared.

## What the profiles said, in order

| Step | Evidence | Change | Result |
|---|---|---|---|
| 1 | `Desk::take` had 24% of the samples, and two thirds of those waited on three pointers to the ledger's bits | Prefetch that chain for several datagrams at once. Huge pages through mimalloc. Sleep 3 ms, not 1 | 2.44 to 2.81 million readings a CPU-second (medians of three; the worst run, under `perf`, gained nothing) |
| 2 | Opening a frame took 130 ns, against 47 in a loop of its own. Two thirds sat on one load in the library | Open a whole datagram, then accept it (`cipher.md`) | 44 ns, but `take` rose from 9% to 19% |
| 3 | No single miss was left, only the same chain walked twice for each reading | Look the slot's bits up once for a datagram | `take` 13% |
| 4 | In the heatwave four gateways used 3.5 cores before any fault, and the backlog took 22 s to drain | Share feeders among four threads, only when half busy | 6.5 s, and 2.9 s once feeders stayed put (`overload.md`) |

I had expected the seats' keys to be the cache problem, since they are 10 MB, and had prefetched them from the start. The
ledger's bits are only 200 bytes a feeder, and I had assumed that they would stay in the cache. They don't: a feeder's
datagrams come 4 ms apart, with 170 other feeders and the kernel in between.

Huge pages raised a gateway's memory from 61 to 110 MB in a short drill.

## After 0.1.0: fewer instructions, and no stalls around the cipher

Three gateways with 286,000 devices each, on 12 vCPUs of a shared Xeon. Its speed drifts by a fifth from one minute to the
next, so I compared shares of the profile, with the unchanged decryption as the yardstick. One run each.

| | 0.1.0 | c23dce2 | 358e64c |
|---|---|---|---|
| Decrypting and checking the tag | 15.5% | 19.4% | 20.9% |
| Sorting, the ledger's bit, the row, votes and loads, prefetching | 25% | 19.8% | 17.4% |
| Drafting, sealing and bundling acks | 14.2% | 10.7% | 9.4% |
| Kernel | 24% | 25% | 28% |
| Whole gateway, ns a reading | about 320 | 262 | 243 |

`perf annotate` showed about 330 hot instructions for a reading outside the cipher, and the hottest were stalls, of one kind:
a wide load of bytes that had just been stored narrowly waits until the stores retire.

- The library hands the plaintext back with a masked store, and I read it at once. Now a whole datagram is opened into
  6-byte bodies before any is read (`Body`).
- An ack's header was written field by field and loaded whole as the nonce, so no two seals could overlap. Now an ack
  is sealed four acks after it is drafted.
- A reading's bit is looked up once, before the cipher, and set straight after it. That opened a hole that I saw only on
  rereading: an invalid reading and a valid one with the same identity in one datagram. The second was sorted as a
  duplicate, the first then gave its bit back, and the second would have been acked unsaved. A test now covers it.
- The commit read 80 kB of cold rows for each feeder. They are now prefetched from the loop that seals the acks, where
  the memory is idle.
- Loads are summed at the desk. Only the readings that vote leave it.

A design that I worked through and did not build: stage each feeder's raw frames, and open them every 100 ms with its keys
in the cache. I had assumed that the keys were the misses. They are already hidden behind the cipher by a prefetch, and half
of a feeder's seats still touch nearly all of its cache lines. Staging would have added a copy to save the set-up of each
datagram, which longer trains from the concentrators save for nothing.

On an idle 32-vCPU EPYC, with 1.7 million devices on six gateways and three alternating pairs, a gateway cost 260, 249 and 257 ns
at 0.1.0, and 215, 208 and 206 at 570eccb. All servers together went from 3.04, 3.14 and 3.04 million readings a CPU-second to 3.51,
3.60 and 3.65. Thin LTO with one codegen unit then took the whole fleet from 2.96 and 2.97 million to 3.04 to 3.11.

With the whole fleet on that machine the same gateway costs 254 to 260 ns, relays 36, controllers 18, aggregators 10 and coordinators 6.
I have no profile by function from there. The last one, on the Xeon at 358e64c, scaled to its 243 ns:

| Part | ns |
|---|---|
| Kernel: receiving, sending, the page cache, the scheduler | 68 |
| Cipher: opening 51, sealing 14 | 65 |
| Sorting, the ledger's bit, prefetching | 23 |
| Encoding blocks | 15 |
| The row, the seat, loads and votes | 13 |
| Copying memory, partly the cipher's | 12 |
| Splitting datagrams and grouping them | 8 |
| Drafting and bundling acks | 8 |
| TLS, checksums, the copy's ledger, the allocator, and all else under 0.5% each | 31 |

Considered and not built, with estimates: commits every 600 ms (6%, but one lost ack would then pass the second of silence after which
released devices assume trouble), an fsync every 100 ms (3%, but windows would be published after the aggregators' deadline), and 16-byte
keys in phase order with 16-byte rows (6 to 8%).

## Threads

A gateway began as one thread, on the argument that more gateways are cheaper than more threads. That holds for
steady load, and fails in the heatwave, where the count of gateways is given. Three ways were considered:

- A thread that only receives. It takes away about a sixth of the work, and moves every byte between cores.
- Independent shards with their own sockets and logs. That is a second level of placement.
- **Fork and join over feeders,** for intake and for commits. Desks and ledgers are already disjoint, so it needs no
  lock for a reading, and with one hand it is the same code. Only this one was built.

Waking a thread costs 40 µs, so the extra hands stay asleep at the fleet's normal load and cost it nothing.

## Where a reading's time went in 0.1.0

All 14 gateways of `fleet.toml` on one saturated machine, at 7d831e0. Shares are of their samples. The nanoseconds
scale those shares to the 203 ns that gateways cost on machines of their own, so they are estimates.

| Part | Share | ns |
|---|---|---|
| Kernel: receiving, sending, the page cache, the scheduler | 35% | 70 |
| Cipher: opening frames, sealing acks | 21% | 43 |
| Intake: sorting, the ledger's bit, the row, the seat | 14% | 29 |
| Splitting datagrams and grouping them by feeder | 4% | 8 |
| Votes and feeder loads | 4% | 8 |
| Encoding blocks | 6% | 12 |
| Collecting and bundling acks | 3% | 7 |
| Copying memory | 3% | 5 |
| TLS, checksums, the copy's ledger, the allocator, and all else under 1% each | 10% | 21 |

Cipher and kernel are 56%. What could still be had, by estimate: 20 ns from opening several frames at once, 12 from
committing every 600 ms, and perhaps 10 from laying seats out in the order of their phase, so that they are read in sequence.

## After 0.2.0: one pass

The last profile had 44 ns in sorting, splitting and the row, around 65 ns of cipher. Sorting, opening and accepting were two passes over each datagram, a
shape left from the stall on the cipher's output. Once everything that a reading writes was prefetched, one pass was faster, and the ledger's bit no longer had to be given
back (7c3b9d2). A train of datagrams from one concentrator became one run, acks were laid end to end, a division left the ledger (1240e63), and bulk streams are read in large pieces (4908330).
The steps were not timed apart. Together they took a gateway in `fleet.toml` from 166 ns a reading to 131, on the same Zen 5 machine.

Those two runs were hours apart, and that VM later did 4.0 to 4.3 million with every role dearer, the unchanged coordinators by 40%. The only alternating runs were on Zen 3: gateways at 233 to 249 ns
against 237 to 276, and relays at 50 against 35, for the panel. **All servers together gained nothing there**: 3.05 million against 3.06.

The Zen 5 is much faster than the last ones: 0.2.0 itself did 4.6 million readings a CPU-second on it, against 3.0 to 3.1. So the goal of 4 million was met more by the hardware
than by this work.

All 14 gateways for 10 s of the full fleet, at ba841f0, by `perf record -e cpu-clock`. The other roles are from the drill's `usage.csv`.

| Part | ns a reading |
|---|---|
| Gateway: opening frames | 42 |
| Gateway: sealing acks | 10 |
| Gateway, kernel: receiving, sending and waking | 17 |
| Gateway, kernel: the log's page cache 6, the copies' streams 4 | 10 |
| Gateway: the ledger's bit, the row, loads and votes | 11 |
| Gateway: encoding blocks | 10 |
| Gateway: splitting datagrams and grouping them | 7 |
| Gateway: collecting acks 3, copying memory 4 | 7 |
| Gateway: TLS, checksums, the copy's ledger, the allocator, and all else under 1 ns each | 13 |
| Gateway: not in the samples | 4 |
| Relays, kernel | 15 |
| Relays: deriving keys and the cipher 5, subscriptions and sentinels 9 | 14 |
| Controllers | 9 |
| Aggregators | 7 |
| Coordinators | 4 |
| All | 180 |

Cipher and kernel are 62% of a gateway, and no other part of it is over 13 ns. The next real step would be to open several frames in one vector, which the library
does not offer, and which we will not write ourselves.

## For 0.3.0: a slot at a time

Headroom, sums by class and the check for clones had made a gateway 15% dearer than 0.2.1, and the goal was 0.75 of that. The machine had no performance counters, and a load of
40 to 200 on 32 vCPUs, so the same code cost 146 to 292 ns from one minute to the next. Only runs side by side compare. Small steps were timed in one process, on 170 feeders of 1,700 seats.

| Evidence | Change | Result |
|---|---|---|
| The cipher was 31% | Its Rust back end, where the build has AES ([cipher.md](cipher.md#the-rust-back-end-after-all)) | Intake 70 to 57 ns, encoding 11 to 10 |
| 280 instructions for a reading outside the cipher, in two passes | Find the bits, the sums and the ack's bit once for a slot. Leave headroom reports in their train (b27f64b) | Intake 65 to 56 ns at best |
| Every train is a cold start, in the kernel and at the feeder | Readings wait 36 ms for their bundle, not 18 (b8893cf) | Receiving and warming 14% of the profile before, and 12% after this and the last. Acks are 18 ms later |
| Helper threads took 11% of a gateway that used a third of a core: waking, and first touches of their heaps. It counted waiting for a core as work | Count processor time too | Their share fell to 2% |
| Seats enrolled in the last ten minutes took the slow path for each reading, and so did every drill with scattered ids | One window for the feeder, before which enrolments are checked | Not timed |

Beside 0.2.1, with 570,000 devices on two gateways, a gateway then took 153 ns against 179, and 145 against 176. That is 0.84, so **the goal of 0.75 is missed**. The cipher is now about 40% of it.

Not done, with estimates from the last profile:

| Idea | Gain | Why not |
|---|---|---|
| Read one socket at a time, into a buffer that stays in the cache | 2% | The helper threads need large batches, so it would be a second way to receive |
| Keep a commit's values beside the key, with no rows | 5% | Late and fast readings still need rows |
| Let the links' thread gather messages | Under 1% | They already come in one burst a tick |
| Commit every 600 ms | 4% | Windows would miss the aggregators' 700 ms |
| Seal on one holder, and copy the file | 11 of sealing's 32 ns | Two independent seals are how the holders prove that they agree |

Sealing has no peak. Decoding the log is its largest part, and x86-64-v2 takes it from 14.6 to 12.7 ns on each holder.
