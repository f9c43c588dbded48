# Halving the gateway again: a miss

## The problem

The aim was half of what a live reading costs a gateway. **On a Zen 3 with 4 million devices in calm, gateways went from 5.1 cores to 4.6.** Each figure is one run, and other work on the gateway's sockets and backlog lies between them.
The simulator lagged in the first.

The floor for all servers is 117 ns: 22 for [the cipher](cipher-for-many-keys.md), and 95 for the kernel. Two further faults were known. Each replay in a train ended the loop for live readings. And a commit visited every seat, so 4.5 million seats with a tenth heard took 97% of a core.

## What each change gained

These are functions' own times in ns a reading, from profiles of four gateways with 143,000 devices and 171 feeders each, on 8 vCPUs of a Zen 4 whose other cores were compiling. That makes everything about 1.6 times as dear as on an idle machine.
The first column is the release build of 0.6.0, and the second has no link-time optimisation. Each is one run. Unchanged functions differed by up to a tenth.

| Part | Change | Before | After |
|---|---|---|---|
| Opening and taking | A sieve sorts a train by its headers. One slot's new readings are then opened four at a time, with [even prefetches](dropped-prefetches.md) | 97 | 73 |
| Sealing acks | All of a commit's at once, by the same cipher | 18 | 7 |
| A relay's words | The next feeder's seats are prefetched. The seats became smaller at the same time | 4.0 | 0.9 |
| Summaries' bits | Whole lines are loaded without a test for each word | 5.0 | 4.1 |
| Drafting acks | Only the seats that were heard are visited. One loop decides which acks wait, and a second drafts | 12.0 | 11.9 |
| Loads | No burst of prefetches | 9.2 | 8.9 |
| The whole gateway | | 406 | 380 |

The whole fell by less than its parts, since the rest is dearer without link-time optimisation.

Three changes were not timed by themselves:

- **Reports are opened together.** They took about 5 ns.
- **A copy notes intervals 64 seats at a time.** It had looked each seat's slot up anew, for 1.5 to 1.8% of a gateway in the heatwave.
- **A block keeps its fingerprint and its last seat.** Owner and copy read its planes 6 times, not 11.

## The sieve

The prototype split a train into young and old frames, and copied both. But a replay of the last second is young too. The sieve tests the ledger's bit, and keeps only places. So no replay is opened with the live readings, or interrupts them.

It takes a train in another order than it came: reports, then each slot's new readings, then the rest. A link may reorder frames as well, so no promise depends on that. A seeded test compares mixed trains with their frames taken one by one.

A slot has no room in the ledger until its first reading. At first I took that reading by the slow way, ahead of older frames, and a test of the order of refusals failed. Now one authentic frame only makes the room.

## Visiting only the seats that were heard

| Option | Verdict |
|---|---|
| Set a bit with each reading | One more cold line in the hot loop |
| Mark each visited seat for the next commit, and visit from a list | Built first. Marking was a twentieth of the commit's loop |
| **Three bitmaps that rotate, filled from the commit's cells, or all at once if there is a cell for each seat** | Chosen. A dense feeder pays nothing for each seat |

A seat that changed and was never visited would keep its quota for ever. So a debug assertion checks in every commit that each seat is at rest or awaits a visit, and all deterministic tests run with it.
The gain on thin feeders was not timed here. Loads still look at every seat once a second.

## What is left

| Part | ns of the 380 |
|---|---|
| Kernel: the main thread 63, links 21, the log 16 | 100 |
| Opening and taking | 73 |
| Splitting datagrams, warming feeders, power and reports | 18 |
| Acks and summaries | 27 |
| Encoding | 24 |
| Links, outside the kernel | 25 |
| Copying memory, and the allocator | 20 |
| Loads | 10 |
| All else, under 3 each | 83 |

The loops for each reading are bound by their instructions: the encoder's history has 55, and takes 8 ns. The rest is for each train, feeder or message, and is cold. With only 24,000 devices, the 14 gateways of `fleet` took a whole core, which is 210 ns a reading for a million.

| Not built | Estimated gain | Why not |
|---|---|---|
| Bundles of 72 ms, not 36. A train costs about 6 µs however short | 20 ns with 2 million, 40 with one | Acks are at 890 ms of their second already |
| Seats in the order of their phase | 18 | See [the prefetches](dropped-prefetches.md#what-is-left) |
| Planes by seat, encoded and printed with vectors | 8 | Compacting a partial plane needs AVX-512, so the format would be written twice |
| Placing unheard seats with vectors | 2% of a storm, and 10% after a pause | The rule of the join would be written twice |
| Opening old single readings together | 15 ns for each | Their cipher is a tenth of a gateway that has fallen behind, but under 1% of a storm that it keeps up with |
| Cheaper sealing of files | Not estimated | Untouched. It still takes about [32 ns](sealed-files.md) |
