# upgrade-after-rebuild

**Showed:** 0.3.0 rebuilt a cluster, and the upgrade came before the first snapshot. Half of the confirmed orders were undone.

**Found by** a tester of the operator's tools.

**Cause:** the old founding was replayed by today's rule, which leaps the versions. Later entries named the old versions, and were void.

**Fix:** the founding's entry says whether versions leap, and old entries don't.

**Tests:** `the_orders_after_a_rebuild_of_0_3_stand`.
