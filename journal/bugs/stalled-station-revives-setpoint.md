# stalled-station-revives-setpoint

Found by an outside test of 0.6.0.

**Showed:** the station was paused for 12 s, with `--hold-s 5`. A setpoint whose sender had hung up then moved 50 kW for 5 s.

**Cause:** the hold ran from when the coordinators saved the setpoint.

**Fix:** the station takes the whole seconds that a command has waited off its hold, and refuses one that has lapsed.

**Not chosen:** counting the hold from `Given-At` in the cluster. That header is the time of the sender's last reply, so a program that sends every 50 s with a hold of 60 would be left with 10. It would also change the rules of the log.

**Left:** the time that a setpoint spends between the station and the coordinators is not taken off.

**Test:** `audit/cases/orders/stalled_station_revives_setpoint.py`.
