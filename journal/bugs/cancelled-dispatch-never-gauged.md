# cancelled-dispatch-never-gauged

**Found by** a tester of the core, by reading.

**Showed:** 30 batteries give 80% of what they claim. A dispatch of 15 kW was given at 50.05 Hz, where the droop asks as much the other way. After 40 s the frequency returned to 50 Hz. There was no fault.
The region then gave 12 kW for as long as it was watched, and the dispatch was marked as missed. If it is given at 50 Hz, it gets its 15 kW.

**Promise:** control.md: "Once delivery has settled, the offset is corrected for devices that give between 65% and 160% of what they claim", and a dispatch is within "5% from 20 s on".

**Cause:** `Dispatcher::follow` in `controller/src/steering/dispatch.rs` lets the gain leave 1 only while the order is new, which ends 32 s after a change. That time runs whether or not a gain could be measured.
Here none could, since the whole activation was under `LEAST_MEASURED`. By reading, half a minute without loads does the same.

**Fix:** an order stays new until a gain has been measured for it.

**Test:** `weak_devices_are_made_up_for_once_the_frequency_no_longer_cancels_it`, in `crates/controller/tests/steering`, and the case `cancelled-dispatch-never-gauged`. It didn't show in one run in which a crowded machine made the devices revert. That probably made the order new again.
