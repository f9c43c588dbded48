# healed-site-halves-feeder

Found by a tester of control, in 0.5.0.

**Wrong power.** Three sites have a relay each. A setpoint holds a feeder at its limit. Its home site is cut off for 12 s, and the cut heals.
Expected 97% of the limit, as during the cut. Got 48% for 14 to 15 s, from 3 s after the healing, with a dip to 30%.

Promise: known-issues.md allows a double count only "while the feeder's two relays can't reach each other".

Cause: `core/src/census.rs`, `Feeder::unite`. The replaced relay sends returns until it has the new map, and its roll gets named. Its last return is then added to the others for half of its tickets' life.

**Fix:** a controller drops the returns of a relay that its map doesn't give the feeder, so those tickets are never named. Its map may be the older one, so it does that only while it hears a relay of the map that has about as many devices.

**That was not enough.** The case had only two relays, so none was replaced, and it passed. With three, the feeder was at 48% for 18 s.
The cut-off site has a controller too, which had counted its relay's tickets all along. It took them for named, though it signed no command, and passed that return on to the holder.
Now only a command names tickets, and the holder tells its standbys which. That is a new kind of message, twelve times a second for each region.

**Test:** the case, which now has three relays, `a_replaced_relay_that_is_heard_again_makes_no_device_count_twice`, and `a_standby_keeps_a_silent_relays_return_only_for_tickets_that_a_command_has_named`.
