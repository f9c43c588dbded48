# Tests that changed with the products and the verdict on delivery

| Test | Change | Why |
|---|---|---|
| `a_ramp_starts_from_a_setpoint_as_it_was_clamped` | After a dispatch of 900 W with room for 200, the ramp starts at 200, not 900 | It demanded [ramp-starts-unclamped](../bugs/ramp-starts-unclamped.md) |
| `what_slow_meters_give_between_their_readings_is_no_miss` | The slow meters' headroom is now beside that which is heard. They still have a half and a quarter of it, and the three verdicts are the same | Its windows had more headroom than the whole reserve, so by watts nobody was unheard |
| The `Plant` of the controller's products | It starts with FFR ready | A new controller now [waits to see a sound frequency](../bugs/ffr-fires-twice.md) |
| `a_rule_whose_windows_are_missing_has_no_value` | It has a fifth rule | That rule is new |
| `a_viewer_sees_no_power_but_that_of_regions_rounded` | The Rust client must get rounded windows that say so, in place of a refusal | It demanded [viewer-cannot-export-windows](../bugs/viewer-cannot-export-windows.md) |
