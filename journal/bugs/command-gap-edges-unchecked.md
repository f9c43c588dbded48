# `export commands` passed a gap in which devices were heard

**Found by** a tester of the clients, by reading.

**Cause.** It looked at a gap's first window and its whole minutes, and not at the parts of minutes on their edges.

**Fix.** Those are checked by their 200 ms windows, unless retention has deleted them (`export/src/commands.rs`).

**Test.** `every_window_of_a_gap_but_its_last_minute_is_checked_once`, of the new function. No cluster was made to show it.
