# Real loads before the work

## The problem

Opening and taking a reading cost 54 ns, of which the cipher is 13. A third of the loop's samples were on one load of a seat's newest reading, although that had been [prefetched](dropped-prefetches.md) 12 frames earlier.

## The experiment

One drill had eight gateways with 71,000 devices and 171 feeders each, and two of them played each variant. So all shared the machine's noise. It was a Zen 4, whose host withheld 1 s.

| Before a slot's loop | The loop, ns a reading | The loads | Together |
|---|---|---|---|
| Hints only, as before | 54.2 | | 54.2 |
| Real loads of the first 12 seats | 52.2 | 1.5 | 53.7 |
| Real loads of all the train's seats | 34.5 | 18.3 | 52.8 |
| Real loads of all the feeder's seats, in order | 37.3 | 11.8 | **49.1** |

So the hints in the loop hid nothing: the stalls cost as much as loading every line beforehand. I had blamed a train's first dozen seats, as the earlier entry does, and that was wrong.
Why a loop in C gains from the same hints is not known. A line in order takes 6 ns, and one out of order 9.

## What was built

A train with a reading for every fifth seat loads all seats in order, and a thinner train loads its own. The loop has no hints for seats any more.
It was also split in three: the cipher and the cell, the seat's newest reading, and the ack's bits. The one loop had kept nearly all its values on the stack.

The same goes for the passes over feeders. Before a beat or a commit, all feeders concerned load their structs, then what those point to, and so on. Misses of different feeders then overlap.

Two gateways of one drill, of which one had the changes. The host withheld 192 s, so only the differences mean anything.

| ns a reading | Before | After |
|---|---|---|
| Opening and taking, with its loads | 87 | 67 |
| The allocator, and copying memory. Blocks that wait for the disk are in one queue, a copy reads a block's planes once less, and numbers are encoded without `memcpy` | 28 | 20 |
| All of the main thread, outside the kernel | 338 | 312 |

The passes' own gain is within the noise of that run.

## What failed

| Loaded beforehand | Before | After |
|---|---|---|
| The seats that a load sums | 13.6 | 14.4 |
| The seats that a commit visits | 5.6 | 6.8 |

Both are read in order anyway, so the processor's own prefetching does as well. "Load nothing ahead where the processor's own prefetching does as well" took them out.

## What is left

The seats' loads don't overlap with the cipher, and take a quarter of the intake. A train needs a third of the lines that it loads.

| Not built | Estimated gain, ns | Why not |
|---|---|---|
| Seats in the order of their phase | 6 | A dozen files index them by seat |
| Keys in a table of their own, and acks' bits set at the commit | 4 | Retries are judged by those bits between commits |
| Planes by seat, with every later pass in vectors | 25 to 35 | Old and fast readings would still need cells, so intake and encoder would be written twice |
