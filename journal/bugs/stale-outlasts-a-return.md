# stale-outlasts-a-return

Windows were marked for longer than their faults explained. No reading was lost, and no unmarked answer was wrong.

**Found by** `marks` of the outside check, which allows `stale` for 3 s after a fault. The machine had up to four times as much work as cores.

| Plan | Fault | Showed, from the fault's end |
|---|---|---|
| `batches` | An owner and its copy were cut off from all other servers for 10 s | Two feeders' whole past was `handover` without a break, for 5.2 and 6.4 s |
| `horizon` | A holder returned after its last readings had passed the horizon | One region's last two seconds were `not_counted` at 5.5 s. Asking again sooner after a count that crossed a trim (bda41bf1) did not end it: the next run had them so at 14 s, and `final` at 21 s |
| `final`, `dead-disks`, `unreadable`, `roster` | Feeders moved after their gateways had returned | One window of one feeder became `handover`, up to 18 s later. In `final` that lasted 0.5 s |
| `unreadable` | Every gateway's disk failed its reads for 3 s | 13 feeders were `handover` for 3.3 s |

The first needs no crowded machine. With five gateways and 20 feeders, the simulation showed 4.2 to 6.3 s in 8 of 10 seeds with live batches, and in 3 of 10 without.
The other nine took 1.2 to 2.2 s. The gap between the two groups is near the 4 s after which a commit counts as overdue, so that is the place to look first.

## Fixed

**A new copy stayed a round behind** (`gateway/src/feeder/owned.rs`). The overdue commit was a wrong guess. Traces of the simulation showed the marks of the cut ending in about 2 s, and one window
being marked anew 3 s later. A feeder goes home in three steps, and the last gives the new owner a new copy while the former owner still takes readings. That copy had to fetch
each of the former owner's commits, so a window differed for over a second, and was named as withheld. The owner now forwards those blocks with its next batch.
Before, 3 of 10 seeds took 5.1 to 5.5 s. Now 33 of 34 take 1.2 to 2.4 s. Test: `after_a_pair_returns_and_gets_its_feeders_back`.
This fits the third row. The first row's marks were unbroken, which no trace showed, so that sighting may have had another cause.

**The recount rested for 16 s** (`aggregator/src/history/recount.rs`). After heavy counts the gateways rest twice as long as they took, timed from when the first was asked. A chunk
without readings asks nobody, so its date was zero, and the rest took its limit. That fits the second row: sealed 3 s after the return, still marked at 14 s, and `final` at 21 s.
It was found by reading, and has a unit test. A traced run of `horizon` without this fix passed, so the record doesn't prove the cause.

**A tenure that had been handed on cast doubt** (`aggregator/src/live/debt.rs`). In about one seed of 50, a feeder's past was marked 4 s after the return, at its last step home. A trace showed the tenure of the pair
that had held it during the cut. The catalogue keeps that for up to 10 s, until its second holder has offered what was never acked. The aggregator had already seen owner and copy get all that was, and had forgotten it. It now remembers.
Letting that step wait for the swap's comparison had been tried before, and made it 5 s. Test: `a_tenure_that_was_handed_on_casts_no_doubt_while_the_catalogue_still_has_it`, which no shift of timing can flip.

**A move was doubted for another feeder's gateway** (`aggregator/src/live/feeds.rs`). The plans `cuts`, `keys` and `mixed` marked a feeder that went home just as some other gateway was cut off or restarted.
If a map may have been skipped, every gateway of the region counted as a former owner. Versions are places in the Raft log, so most maps looked so. But an unseen owner's copy names its commits,
so only two unheard gateways can hide any. That cause fits the three records, which don't prove it. `cuts` broke `marks` in two runs without the fix, and held in one with it. Test: `a_move_in_good_order_is_not_doubted_for_one_silent_gateway_of_another_feeder`.

The last two tests fail without their fixes.

## Within the 3 s

**After every gateway has failed its reads,** the simulation's marks last 2.2 to 2.8 s, which leaves a crowded machine no slack. Two changes were tried, each alone, and dropped:

| Change | Marks after the fault |
|---|---|
| The fetcher gives a page up when its source says that it failed, and not after 2 s | 2.2 to 2.9 s |
| A gateway that can't read stays broken while it holds no feeder. Today it is forgiven as soon as it has lost them, so feeders go to and fro twice a second | The moves stopped, but 2.7 to 3.0 s |

**A fleet that stops can get gateways taken for deaf.** At the end of one drill, 3 s after the devices had stopped, two of four gateways lost their feeders in three maps within 0.5 s.
The last 10 s of windows were marked for 0.6 s. Why they looked deaf was not traced.
