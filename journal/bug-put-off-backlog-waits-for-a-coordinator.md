# put-off-backlog-waits-for-a-coordinator

**Found by** a tester of the last fixes, in that of [unacked-rival-still-replaces-acked-reading](bug-unacked-rival-still-replaces-acked-reading.md).

**Showed:** all gateways restarted, and the coordinators died 1.2 s after the first ack. In 13 of 23 rounds, readings from before the restart got no verdict until the coordinators were back.

**Cause:** an offer that was put off widened the windows that wait for former holders, and only a coordinator's answer narrowed them again.

**Fix:** its windows are kept apart, until the offer is taken or 5 s have passed (`gateway/src/vetting.rs`, `put_off`).

**Test:** `the_windows_of_an_offer_that_was_put_off_are_free_again_without_a_coordinator` in `gateway/src/owned.rs`.

**Left:** an owner learns from a coordinator's answer that a former tenure is covered. If all coordinators die between the answer before a handover and the next, that backlog still waits for one.
That was 1 of 24 rounds before offers were put off, and is 3 of 24 now, probably because the handover ends later. Those rounds were not traced.
