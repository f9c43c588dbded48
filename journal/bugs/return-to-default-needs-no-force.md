# return-to-default-needs-no-force

Found by an outside test of 0.6.0.

**Showed:** `feeder-limit --default` cut a park from 90 to 3.9 kW without `--force`, while `--watts 4000` was refused.

**Cause:** the guard judged only a stated limit.

**Fix:** it judges the limit that results. The console's End takes the form's tick for force.

**Test:** `audit/cases/orders/return_to_default_needs_no_force.py`.
