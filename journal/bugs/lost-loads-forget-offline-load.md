# lost-loads-forget-offline-load

**Found by** a tester of control, in 0.5.0.

**Showed:** a site of 12 kW was offline on a feeder of 20 kW. 30 s after both aggregators had died, the feeder went from 97% to 157%.

**Cause:** the census then stands in for the loads, and has no device whose ticket has ended.

**Fix:** `steering/uncounted.rs` keeps the demand of the devices without a ticket. Each whole load sets it. After that, what leaves the census with a ticket is added, and what comes with a new one is taken off. So it also has devices that go offline after the last load, and counts none twice that return. The holder shares the last load with new standbys for as long.

**Test:** `offline_devices_count_while_no_load_comes_and_only_once_when_they_are_back` and the next, in `crates/controller/tests/steering/inheriting.rs`.

**Left:** returns are sums. Without loads, a device that starts for the first time may be an offline one that is back. A [push allows for both](newcomer-erases-offline-load.md), and relief only for the second.
