# silent-feeder-waives-force

Found by an outside test of 0.6.0.

**Showed:** after 15 s without readings, a limit of 1 kW curtailed a feeder of 60 kW unforced. It is what [unknown-load-waives-force](unknown-load-waives-force.md) had left.

**Cause:** the guard looked only at the windows of the last 10 s.

**Fix:** a partial feeder is also judged by what its unheard devices drew last, which control keeps for ten minutes.

**Not chosen:** counting every unheard device as 11 kW would ask for force on each feeder whose devices are enrolled and yet to be installed.

**Test:** `audit/cases/orders/silent_feeder_waives_force.py`.
