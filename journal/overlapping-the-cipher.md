# Work beside the cipher's rounds

## The problem

All servers cost 257 ns a reading on a Zen 5, the aim is 200, and the cipher and the kernel alone take 117. Gateways are seven tenths of that. **These changes take about 5% off a gateway, so they don't reach the aim.**

All figures are ns a reading, from profiles of two gateways with 286,000 devices and 171 feeders each, as at full size. They ran on 6 cores of a shared Xeon (model 207), whose other cores were compiling.
One build's total varied from 157 to 190 between runs. So each drill had one gateway of each build, and the two then changed places. With one build in both places, the first took 3% more than the second.

| Part of 33c32d6f's gateway | ns | Its limit |
|---|---|---|
| Opening and taking a frame | 27 | 15, for 144 rounds of AES at four keys in a cycle |
| Waiting for the seats | 13 | None, if it overlaps other work |
| Sorting a train, the seat's newest reading, its ack's bit, and power | 15 | |
| Encoding | 15 | |
| Drafting acks, with their summaries | 13 | |
| Sealing acks | 5 | 4 |
| Loads | 8 | |
| Kernel: receiving 10, sending acks 7, streams 5, the log 6, sleeping and new pages 5 | 33 | |
| Copying memory, and the allocator | 8 | |
| All else, at most 1.3 each | 27 | |
| All | 164 | |

The first two rows use different parts of the core, one after the other. The rounds leave the integer units and the memory idle. And a processor can't look past 144 of them for other work, since they fill its scheduler.

## What each change gained

| Change | Functions | Before | After |
|---|---|---|---|
| A group's frames are passed on between the next group's rounds, one after every three to five updates | Opening and taking | 28.0 | 20.8 |
| Each of those steps also hints at some seats of the *next* feeder: in order if its train is dense, and else by its frames | The same, and waiting for the seats | 30.5 | 25.8 |
| Both, in two drills | The same | 42.0, 43.5 | 29.8, 30.6 |
| | The whole gateway | 183, 191 | 168, 189 |
| Both, with AVX-512 hidden from the program, as on a Zen 3 | Those functions | 52.5, 53.5 | 40.3, 38.5 |
| | The whole gateway | 223, 226 | 206, 221 |

The new build had the dearer place in the second drill of each pair. The functions gain 12 ns, which would be 7%. The wholes gain 4.6 and 5.0% on average, and I did not find where the rest goes.

The rounds have to stay in a loop whose count the compiler can't see. I did not try it unrolled: [the compiler reorders them freely](cipher-for-many-keys.md#what-failed).

[Earlier hints](loads-before-work.md) hid nothing on a Zen 4. They were for seats 12 frames ahead, and these are a whole train ahead. **No AMD processor was measured here.** So the real loads remain, and a processor that
drops every hint loses only the hints' instructions, about 2 ns. The first train of each batch has no hints anyway, and is one in seven.

## What failed

| Trial | ns | Against |
|---|---|---|
| Loading a group's keys before the rounds of the one before ("Load a group of frames before the rounds of the one before", reverted) | 21.2 | 19.8 |
| Hints without the real loads. The cipher's loop then waits for each seat that had no hint | 32.7 | 26.9, in another drill |
| Hints only for dense trains | 31.0 | 34.5 without hints |
| Hints and real loads only by frames, which is less code | 26.6 | 26.9. Not kept, since loads by frames cost a Zen 4 6 ns more if it drops the hints |

**A wrong guess:** that nearly all trains are dense. A feeder of over 2,000 devices has two concentrators, so each train has only a sixth of its seats. Thin trains were three fifths of the waiting.

## What was checked

| Question | Answer |
|---|---|
| Do the fixes since 3c1b3888 cost anything in calm? | No: gateways 164 against 168, and aggregators 20 against 21, in one run each |
| In a storm of 360,000 devices? | No. With one heir of each build, 134 against 131, and 127 against 130 with their places changed |
| Do one duplicate in a thousand and scattered ids? | Not measurably. Duplicates take 0.1 ns in their own function, and no other function stood out. 33c32d6f took 184, 151 and 167, and the new build 145 and 161 beside the last two. The simulator was late in all three |
| What does the last build take beside 3c1b3888? | In calm 150 against 162, and 154 against 159. In the storm with the mark cleared, an heir took 112 against 137, and 116 against 133. That build has cheaper recalls and a reserve of memory too |
| Do gateways with 50,000 devices lose? | No: 275 against 270, and 262 against 274 |
| Do direct devices? | Not measurably: 6% more, the same, 1% less and 4% less, in four drills of 16,000 |

## What stands in the way

No function outside the cipher's loop now has over 7 ns, and each is bound by its instructions. An aggregator takes 20 ns, and no function has over 0.9 of them: its HTTP threads 5, history 3, links 3 and the main thread 8.

| Not built | Estimated gain | Why not |
|---|---|---|
| The seat's newest reading and its ack's bit between the rounds too | Up to 6 here | By arithmetic the loop already fills a Zen 3's six slots a cycle |
| Sealing acks as they are drafted | 4 | An ack may lose its summaries before it leaves, and would have to be opened again |
| Seats in the order of their phase | 3 | The hints have taken most of its gain |
