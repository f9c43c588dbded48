# moved-devices-curtail-old-feeder

**Found by** a tester of control, in 0.5.0.

**Showed:** 30 of a feeder's 40 homes were moved. The ten that stayed were cut to 0 W for 3.7 s.

**Cause:** the default limit fell with the roster, while the loads and the census still had the moved homes' demand.

**Fix:** relief goes by the earlier limit for as many of the leaving devices as the census or the load still has. A push goes by the new limit at once. Going by the counted seats alone was rejected: an exchange of devices would then *raise* the limit for a while.

**Test:** `devices_that_move_away_get_no_others_curtailed_and_make_no_room_for_a_push`, in `crates/controller/tests/steering/inheriting.rs`.
