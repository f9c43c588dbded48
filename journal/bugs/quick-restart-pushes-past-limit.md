# quick-restart-pushes-past-limit

**Found by** a tester of orders and the clients' record, in 0.5.0.

**Showed:** relays and controllers were restarted at once. A feeder of 60 kW went to 104 kW for under a second, and a dispatch to 168%.

**Cause:** the new controller gave all the room to the devices that had greeted, while the rest still held the old command.

**Fix:** while none of a feeder's registers has run for a command's hold, pushes and watts are sized for all enrolled devices. Those that have yet to greet count at the mean headroom, or with what a load shows if that is more. The registers' age decides, and not the controller's, so a new controller beside old relays holds nothing back.

**Test:** `new_relays_and_controllers_allow_for_devices_that_still_hold_an_older_command`, in `crates/controller/tests/steering/inheriting.rs`.

**Cost:** for those 2 s, a limited feeder or a dispatch is short by the enrolled devices that are off.

**Left:** without loads, the mean is too low if the largest devices greet last.
