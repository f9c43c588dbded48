# export-of-commands-does-not-wait

Found by a tester of orders and the record of clients, in 0.5.0.

**Broken promise.** Pause the lease holder for 8 s, and export commands 3 s into that. It exits 2 after 0.5 s, and advises `--allow-missing`. The same export succeeds 10 s later.

Promise: export.md, "It waits up to 30 s for a failover".

Cause: `export/src/commands.rs`, `each_command`, retries only a page that is `repairing`. A gap fails at once.

**Test:** `audit/cases/answers/export_of_commands_does_not_wait.py`.

**Fix:** a gap is judged within the retry of the page in which it ends.

**Cost:** an export over a gap that never fills now fails after 30 s, as the manual says, and not at once.
