# rebuild-forgets-undone-move

**Found by** a tester of the operator's tools. The second restore was found by reading.

**Showed:** after a restore had undone a move, the device's pages of that time were `stale`. They lost the mark after a `rebuild`, or after a second restore once 16 starts of all coordinators had pushed the first memos out.

**Cause:** only the catalogue and the memos of the undone history had the `Miscount`.

**Fix:** manifests and later memos carry them all, and manifests the undone times too. The audit that follows a rebuild or a restore takes them over, in the edit that brings the first files.

**Tests:** `a_rebuilt_cluster_knows_which_enrolments_a_restore_had_undone`, `the_feeders_of_undone_enrolments_are_known_through_further_restores_and_no_others_are_doubted`.
