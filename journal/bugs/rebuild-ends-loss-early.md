# A rebuilt cluster left its last lost readings out of the loss

**Found by** a tester of the operator's tools.

**How it showed.** Every disk was lost, and `rebuild` ran on a machine whose clock was two minutes behind the servers'. The last 39 acked readings of a device were gone and in no loss. Their page was empty, and not `stale`.

The same happens with true clocks if `rebuild` runs while the old cluster still acks, as when new machines are prepared before the old ones go. `export readings` of that time then wrote 0 readings and exited 0.

**Promise.** archive.md: "Readings that had not reached the archive ... are reported as a loss". A page has every acked reading, or is `stale`.

**Cause.** `rebuild` in `archive/src/rebuild.rs` ends the loss at its own machine's time. The founding in `coordinator/src/state/mod.rs` [cuts that end back](rebuild-loss-reaches-into-future.md) to the cluster's time, but never moves it forward.

**Wrong guesses.** None. It was found by reading.

**Fix.** That loss ends at the founding, whatever `rebuild` has written. Foundings of earlier formats replay as they did.

**Cost.** None.

**Tests.** The case `rebuild-ends-loss-early`, and `the_loss_of_a_rebuild_reaches_up_to_the_founding_though_it_was_prepared_earlier`.
