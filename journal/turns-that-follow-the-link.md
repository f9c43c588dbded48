# Turns that follow the link

## The problem

With [the lane](backlog-lane.md), three gateways on one core at 61 to 65% drained a pause of 10 s in 19 to 22 s, where 12.5 are the aim. Live readings were late for 12 to 15 s of that, and an old reading cost 0.65 to 0.83 of a live one.
An idle gateway took a feeder's backlog at 3 to 8 times real time. On separate machines, heirs that were 65% busy drained a site's loss at a quarter above the live rate.

**The roofline.** At 70% load, 10 s of readings drain in 23 s times an old reading's share of a live one's cost. Devices need 1 s to be acked again, and the last lost batch needs 2 s. So 12.5 s take a share of 0.4.

## What a trace by seconds showed

| Seen | Cause | Now |
|---|---|---|
| 1 to 4% of the live readings were late all through a drain | [Acks that wait](rarer-acks.md) leave 110 ms for a commit. They once waited only while the budget afforded everything, and that rule went with the budget | No ack waits while the lane is at work, or the load is over 0.95 |
| 4.2 million readings were queued, or 3 s of work, and 17% of the live ones were then late | A busy gateway's acks leave late. A turn whose readings had not come yet was taken for an empty one, so it counted for nothing, and its credit doubled | What two commits have asked for counts until it comes. A busy gateway stops a turn that is unanswered |
| The last round of a backlog took seconds, with the thread half idle | A feeder with two readings left for each seat was given the room of a full turn | The ledger tells what a feeder lacks. A turn that the calm credit would cover waits for nobody |
| A lost batch took 1.6 s to be sent again | The turn had ended, and the device saved up for it at a credit of 2 | A turn outlasts its last batch by four commits |
| An idle gateway drained slowly | The credit of a whole feeder stayed at 8, to bound a concentrator's bytes | See below |
| Taking an old reading from the queue cost 60 ns, and queueing it 23 | A note and a sum were updated in memory for each, and a frame's readings were cold | A run of readings is summed in registers, and loaded ahead: 30 and 12 ns |

**The credit follows the link.** A credit of 32 makes a concentrator send ten times its bytes, which a narrow link can't carry. But such a link delays the live readings too, and the ledger shows that.
So a turn begins at 8, and doubles each time that it has been tried and seven in eight seats' readings still came within 400 ms. Otherwise it halves. A link gets at most twice what it has carried.

## Figures

"Before" is the lane alone. "After" also has [32 sockets](ordered-sockets.md#the-second-try) and [unheard seats that are placed together](unheard-seats.md), so no row shows the turns by themselves.

| A pause of 10 s | Drained before, s | After | An old reading against a live one, before | After |
|---|---|---|---|---|
| An early form, on a noisy Zen 4. All void | 20.5 | 17.2, 18.5 | 0.64 | 0.47 to 0.49 |
| Three runs of each in turns, **at a load of only 38 to 57%** | 8.3 to 16.9 | 7.2 to 7.7 | 0.65 to 0.90 | 0.44 to 0.52 |

In the second set, the loss of a site passed, and that of a gateway drained in 6.3 s, where 6 are due. Its processor and the time that its host withheld were not noted.

These changes first stayed out of the tree, since they shifted a seeded test onto [an older bug](bugs/returning-logs-leave-future-window-unmarked.md), which had to be fixed first.

## Wrong guesses

- **That larger batches are what makes old readings cheap.** By arithmetic, 32 in a frame save 7 ns a reading over 16. The credit matters for an idle gateway's speed alone.
- **That the failover's slow drain came from the new accounts.** With them, the simulated loss of a gateway at 30% load drained in 4.0 s, where it had taken 2.6. A trace of each commit showed one feeder of ten.
  Its commit found 49 readings queued, just when the thread had worked for 50 ms, and stopped the turn. That cost 1.2 s, by when the readings were so old that their acks were held for another second.
  The old code had the same cliff, and had missed it with that seed. A commit now takes its queue unless other feeders' readings wait, or the thread has been behind for 200 ms. Three seeds then took 2.0 to 2.2 s.
- **That a backlog of the worst day takes 24 s.** The judge ends a drain when no reading is over 2 s old, and stretches that touch count as one. In calm, a reading that a link loses twice is that old.
  A shard of 42,000 devices had such a reading for about a fifth of the time, on a crowded machine. With millions there is always one, so the figure runs to the end of the sampling, which is 20 s after the last fault.
  That is inferred from the smaller drill, and does not explain why one earlier run had 6.6 s. The judge was left as it is.
