# healed-site-halves-feeder

**Open.** Found by a tester of control, in 0.5.0.

**Wrong power.** Three sites have a relay each. A setpoint holds a feeder at its limit. Its home site is cut off for 12 s, and the cut heals.
Expected 97% of the limit, as during the cut. Got 48% for 14 to 15 s, from 3 s after the healing, with a dip to 30%.

Promise: known-issues.md allows a double count only "while the feeder's two relays can't reach each other".

Cause: `core/src/census.rs`, `Feeder::unite`. The replaced relay sends returns until it has the new map, and its roll gets named. Its last return is then added to the others for half of its tickets' life.

**Test:** `audit/cases/power/healed_site_halves_feeder.py`.
