# theft-blocks-roll-of-keys

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** one of two aggregators was removed, as after a theft. The roll of `rotate links` then restarted nothing, and failed when its wait ended: 0 of 3 coordinators got step 1.

**Cause:** the roll waited until the cluster could spare any node. `there are too few aggregators`, and what follows from that, last until a node is added.

**Fix:** the script names its next node to `status --wait`, which passes over such lasting reasons. The script refuses a node of the thin role itself before any restart, unless it is an aggregator or `--force` is given. The lasting reasons no longer hide a node that a cut has made indispensable. The script's patterns have moved to `operator/src/spare.rs`, where they have unit tests.

**Weighed:** an option of `status` in the place of the variable `NORDLICHT_ROLLS_NEXT`. The script could then roll back to no earlier binary.

**Test:** the case of this name, and `smallest-cluster-cannot-roll`.
