# Acked readings were missing from a window that was not `stale`

**How it showed.** In seeds 4303 and 84000207 of the simulation, a live window showed no readings and no mark, over 2.5 s after some were acked. In both, a disk failed and the feeder moved.

**Cause.** An owner acks new readings of a window that differs on its copy, and names the window as withheld if it is still unpublished a second later. It forgot the window as soon as another gateway's commit came with the same marks, since that gateway would publish it. In two cases it didn't:

- The new owner's commit waited for the former owner's answer, and that for a full disk (4303).
- The commit came from a former owner whose disk was dead, and the one who forgot was the present owner (84000207).

**First fix** (`gateway/src/gateway/copy.rs`, `feeder/withheld.rs`). A former owner forgets the window only once the fsync is done that its answer waits for. A present owner forgets it only when it publishes it. No stored or sent type changes.

**Tests.** Seed 84000207 is kept. Seed 4303 had stopped failing before the fix, in 12 schedules and some 300 variations. A trace showed the window still being forgotten, but 1.16 s after the ack, when it had been named and the aggregators remembered it. So `a_withheld_window_is_stale_while_the_former_owner_cannot_confirm_it` delays the copy's answers by 300 ms. All its six schedules failed before.

**What that left.** A former owner knows that it has answered, not that its successor has published. If the answer is lost, or the successor's own disk stalls in that moment, the code suggests the same wrong answer. About 150 runs aimed at that, with a full disk or a cut during a move, did not show it. To rule it out, an owner's commits would have to say what it has published.

**A needless mark beside it:** a former owner that was uniting a twin's block ignored the new owner's matching commit, and then named a window that had been published. Equal marks make the owner publish whether or not the copy is uniting, so that condition is gone. `a_drain_names_no_window_as_withheld` failed in one seed of 12.

**The rest was real, and is ended.** A trace showed why aimed runs missed it: in 30 drains with a cut, no window was withheld at all. It takes a commit lost during the handover,
a later one with the last readings of the same window, and then a stall that no new move ends. The two tests in `rig/deterministic/tests/handovers.rs` arrange that, with a stalled
disk and with lost answers. Each failed in four of its six schedules, with 59 of 60 acked readings shown, or the like.

No message had to change. The shortcut is deleted: a gateway forgets a withheld window only when it has published it itself. So that this costs no marks, a former owner goes on
comparing those windows during its handover, as an owner does, and counts as uncompared meanwhile. What is left after that it names.

Reading found two more ways beside it. Each has a unit test, and neither was seen in a run:

- A slow commit with a former copy could publish fewer readings than a later one had acked, and ended the wait. The wait now keeps the count.
- An aggregator ignored a former owner's word once the move's gap had closed, although a slow disk can ack that late. It now ignores it only if the owner has nothing left to compare.
