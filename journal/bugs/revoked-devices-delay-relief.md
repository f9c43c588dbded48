# revoked-devices-delay-relief

Found by a tester of the fixes to dispatches and limits. It came with the fix for [moved-devices-curtail-old-feeder](moved-devices-curtail-old-feeder.md).

**Showed:** ten homes drew 60 kW on a feeder of 20 devices. The ten idle ones were revoked, so the default limit fell from 80 to 40 kW. The feeder was still at 150% when the case ended, 28 s later. 0.5.0 holds it at 97%.

**Breaks:** an overload ends, or has the full order, within 2 s of the loads showing it.

**Cause:** `Feeder::set_bounds` adds a device's part of the default limit for each one that is `leaving`, whatever it draws, and although the loads no longer have its demand.
A moved device leaves the census when it greets. A revoked one stays until its ticket ends, for up to a minute.

**Fix:** relief is held back only for demand that the leaving devices may have: what the census has and the load doesn't show, and their part of the limit while the load still has them. Without loads, it can still wait for their tickets.

**Test:** `revoked_devices_that_draw_nothing_hold_no_relief_back`, in `crates/controller/tests/steering`, and the case of this name.
