# slow-meter-counts-a-fifth

**Fixed.** The manual listed it as a limit.

**Showed:** an inverter behind the agent draws 2,000 W, and refreshes its meter once a second. Its feeder's windows of 1 s showed 400 W.

**Cause:** a reading counts for its 200 ms alone, so such a device was in one window of five.
No server could mend that: its readings were the same as those of a quick meter that has lost four in five.

**Fix:** the device says in each window that its last values still stand, with a [carried reading](../carried-readings.md). That page has the options and the costs.
An agent of 0.5.0 sends none, so the fix needs the new agent.

**Tests:** the case `slow-meter-counts-a-fifth`, which shows 400 W on the build before. These are of the new parts, and can't be built against the old:

| Part | Test |
|---|---|
| Meters of 0.4 to 60 s, and uneven ones | `a_meter_of_any_rhythm_is_in_every_window_until_its_next_value_is_overdue` |
| The wire | `carried_values_keep_their_mark_and_no_single_wild_value_passes_for_it` |
| The device | `crates/device/tests/rules/carried.rs` |
| Counted once, and in no load | `a_carried_reading_counts_in_its_window_once_all_are_upgraded_and_never_in_a_load` |
| Blocks, sealed files and their totals | The rows of `store/tests/block.rs` and `conflicts.rs` have some |
| The upgrade | `gateways_wait_for_every_reader_of_blocks_to_be_upgraded_and_no_restart_undoes_that` |
