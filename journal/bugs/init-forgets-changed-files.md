# init-forgets-changed-files

Found by a tester of the operator's tools, in 0.5.0.

**Wrong answer.** Replace the archive's access key. `init` fails halfway, on a file that it can't write. Mend that, and repeat it.
Expected: all five changed files are named. Got: neither run names the three gateways' `secrets.toml`.

Promise: deployment.md, `init` "says which files to hand out".

Cause: `print_changes` in `runtime/src/cli.rs` runs only after a success, and compares with the files that the failed run has already replaced.

**Fix:** `init` saves the files as it found them, and compares with that copy until a run has printed its changes. Printing them after a failure too would have missed a run that is killed.

**Test:** the case `init-forgets-changed-files`.
