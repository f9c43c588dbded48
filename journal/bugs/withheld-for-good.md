# A window stayed `stale` though it was published whole

**How it showed.** In seed 2003812, found by a run of fresh seeds, one window was `stale` for good after two disks had failed and come back.

**Cause.** A commit that waited for a failing copy was answered after a later one, with a new copy, had published its window. Its marks differed, so the owner named the window as withheld, and never published it again.

**Fix.** A window is withheld only if less is published of it than that commit had (`gateway/src/gateway/commit.rs`).

**Test.** The seed is kept, and failed before.
