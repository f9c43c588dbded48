# unheard-devices-overshoot-dispatch

**Found by** a tester of orders and the clients' record, in 0.5.0.

**Showed:** 40 of 100 batteries lost their uplink. A dispatch of 100 kW got 167.

**Cause:** they were taken for stopped, and obeyed the order that was raised to make up for them.

**Fix:** watts are divided among all counted devices that are not seen to hold no command. Votes no longer size them. See [the decision](../silent-devices.md).

**Test:** `a_dispatch_is_never_too_much_for_devices_that_are_silent_or_come_back`, in `crates/controller/tests/steering/silence.rs`.

**Cost:** devices that die all over a region are made up for only when their tickets end.
