# Taking a backlog only after a rest

**Tried, and not kept, because it was never compared on `storm`.** The code is in the commit "Try taking a backlog only just after a rest". The causes below are still there.

## Where a live reading waits

After a pause of 10 s at 70% load, live readings [stayed late for half a minute](paced-repair.md), although they are the higher class. I traced `pause` at d6c552e5, with 900,000 devices and
three gateways on one core at 69%, and set each window's late acks beside the gateways' counters.

- **They wait in the gateway, in bursts.** The kernel drops nothing after the first 4 s. From then on most windows have 0.2% of late acks, as in calm. But about every 3 s, two or three windows have 2 to 18%.
  `live_again_s` goes by the last window over 1%, so it lasts as long as the backlog.
- **The bursts are swings of the estimated budget.** Each gateway takes the core's whole spare time for its own. Its busy share swings between 0.45 and 1, and its credit between 0.16 and 3.
  At a peak, all three take more than the core can commit. In the lull before it they let acks wait for the next commit, which probably adds to the lateness. I did not split the delay between socket and commit.
- **An old reading costs about 400 ns, and a live one 140,** by two profiles of the first variant below. The budget and the drill's demand take it to be the cheaper one. Each commit has a few batches, scattered over fifty windows and all seats.
  The largest single cost is a cache miss on the ledger's bit. And a busy gateway acks twice as often, which takes about a quarter of the spare time.
- **Moves make it worse.** A gateway in a lull seems to have room, and gets feeders from one at its peak. Each move costs a recall and a fetch.
- **A backlog that outlasts the sampling hardly drains.** Devices then send old readings one to a frame, and joins. A gateway accepted about 0.1 million a second, against 1.5 million in calm. That is what left readings unacked in this run.

## The design

A thread rests only when no work waits. So it takes old readings only for 120 ms after a rest, and then only live ones until it rests again. That needs no bucket, and no estimate but for the credit.

One run each, on twelve hardware threads of a machine whose others were busy. **Every run is void,** since the simulator was late, and the same fleet gave loads from 63 to 94%. Only the first two rows can be compared, and roughly.

| Design | Load | Simulator late, ms | Live again, s | Drained, s |
|---|---|---|---|---|
| The bucket | 69% | 5.5 | Never | Never |
| Only after a rest | 63% | 183 | 2.8 | Never |
| Also, a batch's bits are prefetched | 74% | 909 | 38 | Never |
| Also, neighbouring seats take turns at a credit of 8 | 83% | 245 | 38 | Never |
| Turns at 32, and a credit with 0.6 of the gain | 89% | 902 | Never | 65 |
| Turns at 8, and a credit that at most doubles or halves in a second | 94% | 448 | 38 | Never |
| The same without turns | 85% | 576 | 37 | 47 |
| The same with turns at 32 | 84% | 474 | 4.0 | Never |

In the second row no later window had 1% of late acks, though the backlog lasted. The prefetch took its miss out of the profile's top. The turns and the calmer credit have no measured gain.
The third run was also judged not safe, for one `wrong_way` of 2.6 s. It began while the gateways were paused, and the late simulator is the suspect. It was not traced.

In the simulation, with turns at 8 and the lower gain, seed 1. The first column is from [the bucket's entry](one-budget.md#each-changes-gain), so other changes lie between. Seconds until live, and until drained:

| | The bucket | After a rest | Fetches and recalls wait too |
|---|---|---|---|
| Pause, 70% | 0.4, 28.0 | Not run | 0.2, 24.0 |
| One of 4 dies, 64% | 2.2, 11.6 | 1.8, 9.0 | 1.6, 9.0 |
| Restart, 45% | 1.2, 5.8 | 1.0, 5.2 | 1.0, 5.0 |
| Restart of 6, 70% | 8.2, 15.6 | 6.8, 15.2 | 6.2, 11.8 |

With waiting fetches, `gateways_that_stall_in_turn_lose_their_feeders_only_the_first_time` failed, so the commit lacks them. Refusing relief to an heir with a backlog gained nothing there.
The commit's last form also stops duplicates after 40 ms, and aims the credit lower. That form was never played, and its tests were not run. The form before it failed the three tests of `budget.rs`.

## Ten times the devices

`nordlicht load --devices 700000,10000000,700000`, with three gateways on one core that serve at least 1.1 million devices. One run each, both with the design above.

| | Acked in the flood | Acked afterwards, of 3.5 million a second |
|---|---|---|
| Loads ten times a second | 0.8 million a second | 0.1 million |
| Loads once in 400 ms while swamped | Void: the generator fell behind | All, within 1 s |

Summing the feeders' loads took 55% of the core, and went on after the flood, since a silent seat counts for ten minutes. A beat then probably outlasts its period, and leaves the socket 20 ms between two.
That sum is the same with the bucket. The ten minutes are from the code: only the next 13 s were watched. The second row is three lines in `Gateway::beat`, and has no test yet. Each gateway peaked at 0.8 to 0.95 GB.

## Where each target stands

| Target | Result |
|---|---|
| A pause of 10 s | Missed, in the one run of the kept code |
| Ten times capacity | Missed, as above |
| A pause of 60 s | Never run |
| A loss, floods, a rolling restart, `storm`, `heatwave` | Not run again with the kept code. [The last figures](paced-repair.md) stand. One void run of `restarts` with waiting fetches, at 87%, never recovered |

## What to try next

Play the commit against its parent on an idle machine, `storm` first. The rarer loads and the prefetch stand alone. By my estimate the drain's demand needs an old reading that costs 0.7 of a live one,
so no budget alone will meet it. The simulation's `costs.rs` charges nothing for seats or scattered batches, which is one reason why it passes.
