# final-windows-lack-unreachable-holders-readings

**Found by** a tester of the core, in the fix of [final-too-soon](final-too-soon.md).

**Showed:** a former owner reached the coordinators and no gateway for 11 minutes. Windows became `final` without its last, unacked readings, which sealing then added.

**Cause:** a former holder was awaited only if it was away.

**Fix:** one that runs keeps its tenure for 10 s while it hands over, and is awaited if it has not done so by then (`coordinator/src/history/gathering.rs`).

**Test:** `a_former_holder_that_runs_is_awaited_only_if_it_does_not_hand_over`.

**Cost:** those windows stay open for as long as the cut lasts, and periods are sealed in short parts meanwhile.
