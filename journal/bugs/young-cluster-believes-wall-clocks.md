# young-cluster-believes-wall-clocks

**Fixed. Found by** three tests of `crates/nordlicht/tests/orders/backup.rs`, which failed now and then, and were made to wait the fault out.

**Showed:** a new cluster acked its first readings and lost power. Its next start took the wall clocks' time at once, with no device heard.

**Cause:** a cluster that has never had readings needs no device to tell the time. The coordinators took that from their log, which learns of first readings only after the ack. A backup from before them had the same effect.

**Fix:** no gateway may have told of readings either. The gateways get as long for that as devices get to tell the time. The tests now wait only for a reading.

**Left:** if the gateways also start seconds after the coordinators, the wall clocks are believed as before. Waiting for them without end left clusters without gateways with no lease.

**Tests:** those three, and `a_log_that_has_not_heard_of_the_first_readings_does_not_vouch_for_the_wall_clocks`.
