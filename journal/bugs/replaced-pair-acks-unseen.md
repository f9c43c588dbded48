# A replaced owner and copy went on acking unseen

**Found by** stress drills, in 0.3.0.

**How it showed.** Owner and copy were cut off one after the other, but not from each other or their devices. Pages had 0 of 10 acked readings, and regions 1,408 of 1,517, without `stale`.

**Cause.** The copy confirmed any former owner's commits for ever. The catalogue ended the pair's tenure 10 s after the move, on no evidence. Only the aggregator's memory doubted the pair, and only for partial windows.

**Fix.**

- A gateway that knows of a move confirms the former owner's commits only until they pause for 600 ms, or for 3 s (`gateway/src/fence.rs`). Its report lists the feeders for which it still may.
- The former tenure stays open until one of its holders reports the new map and doesn't list the feeder (`coordinator/src/history/parting.rs`). Pages, windows, exports, recounts and sealing all go by tenures, so each now sees such a pair.
- A pair that one aggregator doesn't hear makes all windows `stale` there, and not only partial ones.

**Tests.** `a_replaced_pair_holds_every_new_window_until_one_of_the_two_has_stopped` in `coordinator/tests/machine/pairs.rs`, and that of `fence.rs`.

**Cost.** Two gateways that die together look the same as two that are cut off. So their feeders' new windows and pages stay `stale` until one returns or is removed, and a loss of both names that time too. A former owner that stalls for 600 ms during a
handover costs its devices a retry. A second copy is claimed one round of the coordinators later after a move. `Change` has two new kinds.
