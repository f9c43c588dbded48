# slow-time-tag-refuses-setpoint

A regression of the fix of [stalled-station-replaces-newer](stalled-station-replaces-newer.md): 0.5.0 is right.

**Found by** a tester of that fix.

**Showed:** a control room sent +50 kW, and 2 s later -50 kW with a time tag that was 8 s behind, on the same link. The second was refused, and the fleet stayed at +50 kW.

**Promises:** a command's time "must be within 10 s of the station's clock", and "Commands for one point act in the order of their arrival" (`docs/integrate/iec104.md`).

**Cause:** `Now::date` in `crates/iec104/src/station/mod.rs` dates a direct setpoint by its tag, even before one that the station has already taken for that point. The fix's entry names this cost only after a stop or another sender's order.

**Fix:** a setpoint is dated after the last of its point.

**Test:** `a_time_tag_dates_a_setpoint_but_never_before_the_last_of_its_point`.
