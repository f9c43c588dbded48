# growing-headroom-overshoots-dispatch

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a curtailed park's output rose from 60 to 90 kW early in a dispatch. The dispatch went to 150% for 2 to 3 s, at 12 of 18 rises.

**Cause:** a load has each device's reported headroom, and a device gives only its ticket's worth until it has greeted. That passed for weakness, and the gain still held once the new ticket counted.

**Fix:** the controller cuts a load's headroom down to the claims of its heard seats, which the load also has. Six rises of six stay at 100%.

**Not built:** that cut for each seat. The gateway's vectorised pass would read a second row for every seat, ten times a second. With sums, devices whose headroom has just shrunk can hide a part of the others' growth.

**Tests:** the case, and `headroom_that_is_reported_before_it_has_a_ticket_is_not_taken_for_weakness`.
