# init-takes-mistyped-archive

**Found by** a tester of the operator's tools, in 0.5.0.

**Showed:** `init` took a mistyped archive `url` for a running cluster without a word. After the restarts, the archived files were named as lost. Once it was mended, so were those of the meantime.

**Cause:** `init` held no part of `[archive]` against the one in force. To the nodes, a wrong folder looks like an archive that has lost everything.

**Fix:** another `url`, or none, needs `--force` (`runtime/src/config/mistakes.rs`). `rotate` and `config check` refuse it too.

**Weighed:** looking into the new place. `init` works offline, and the operator's machine need not reach the store.

**Cost:** a real move needs `--force`, and so does mending a `url` that was wrong from the start.

**Test:** `another_archive_or_none_needs_force_also_for_a_rotation`. The earlier binary took the same edit.
