# failed-check-hides-missing-object

**Found by** a tester of the operator's tools, in the fix of [rebuild-passes-rotten-object](rebuild-passes-rotten-object.md).

**Showed:** an object was missing, and the store answered 503 just after `rebuild` had said `Start all nodes`. It gave up after 0.4 s, and exited 2 with "the archive has not been checked".
It named no missing object and printed no `NOT COMPLETE`, though it had seen that fault before it prepared the cluster.

**Promise:** archive.md: "If objects are missing or damaged, it names them, prints `NOT COMPLETE` and exits 1."

**Cause:** `run` in `coordinator/src/rebuild.rs` prints the known faults only after `damaged_among`, which can take days, and returns at the first request that fails four times.
0.5.0 printed them before it said to start the nodes.

**Also, from reading:** the same list has "the newest roster is damaged or gone, so enrolments and revocations … are undone", and the like for revoked tokens.
An operator who starts the nodes and resumes without waiting, as the manual allows, has not seen those either. A second `rebuild` reads the archive from its start, and is refused once a local coordinator has a `raft.log`.

**Wrong guesses:** that the rebuilt cluster's retention deletes objects under the check. It deletes none for a week.

**Fix:** the faults that the listing shows are printed before `Start all nodes`, with the undone revocations first. The check tries an object again for a minute before it gives up.

**Cost:** those faults are printed twice.

**Test:** the case `failed-check-hides-missing-object`.
