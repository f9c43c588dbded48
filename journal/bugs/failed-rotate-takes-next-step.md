# failed-rotate-takes-next-step

Found by a tester of the operator's tools, in 0.5.0.

**No control.** Run `rotate links` with its output on a full disk. It panics and aborts. Repeat it, and reload the coordinators.
Expected: step 1. Got: "Step 2 of 3", although no node has had step 1, and 0 of 30 devices are commanded.

Promise: keys.md, "If a run fails, mend the cause and repeat it, which finishes that step and takes no other".

Cause: `ClusterDir::rotate` in `runtime/src/provision/mod.rs` clears `unfinished` before `cli.rs` prints the step, and that `println!` panics.

**Fix:** a step stays unfinished until its instructions have been printed, and a failure to print is an error.

**Test:** the case `failed-rotate-takes-next-step`.
