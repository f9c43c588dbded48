# move-dips-dispatch-beside-off-devices

**Found by** a tester of devices and clients, in what [dispatch-dips-when-devices-move](dispatch-dips-when-devices-move.md) had left.

**Showed:** 8 of a region's 24 running devices were moved during a dispatch. It gave 67 or 77% for 8 to 10 s, if the region also had devices that were off.

**Cause:** the peak of the voters kept the moved devices for 7.5 s, or had them under both seats. That surplus was taken for devices that no gateway hears.

**Fix:** the peak falls by as many as the region loses, and no count raises it for 4 s after a departure (`take_stock` in `controller/src/steering/mod.rs`).

**Failed:** dropping the peak for those 4 s. Moved devices that reached no gateway then went uncounted, and the region gave 150% for 11 s.

**Tests:** `the_votes_of_devices_that_have_left_are_not_put_on_those_that_are_off`, `nor_are_those_of_devices_that_voted_on_two_seats`, and the tester's cases.

**Left:** a dip of about a second, and the long one if the same enrolment gives the region as many devices that don't run. And [moved devices that reach no gateway](unheard-moved-devices-add-to-dispatch.md) still add to a dispatch.
