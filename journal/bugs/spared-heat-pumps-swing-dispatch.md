# spared-heat-pumps-swing-dispatch

**Found by** a tester of the fix for [silent devices](../silent-devices.md), which caused it. No release has it.

**Showed:** a quarter of a feeder of heat pumps went mute, beside one of batteries. The region gave 160% of its dispatch for 5 s, and 55% at their return.

**Cause:** one command moved the whole feeder's part to the batteries, and the heat pumps took seconds to let go.

**Fix:** a part moves only if that can put the region off by at most a tenth, by the shares of slow headroom on each side. A ramp was rejected: within that error it would outlast the tickets.

**Test:** `no_part_is_moved_between_quick_and_slow_devices_that_all_obey`, in `crates/controller/tests/steering/silence.rs`, and the case of this name.

**Cost:** a large dark feeder that is unlike the others is made up for only when its tickets end.
