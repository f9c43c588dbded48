# put-off-backlog-waits-for-a-coordinator

**Found by** a tester of the last fixes, in that of [unacked-rival-still-replaces-acked-reading](unacked-rival-still-replaces-acked-reading.md).

**Showed:** all gateways restarted, and the coordinators died 1.2 s after the first ack. In 13 of 23 rounds, readings from before the restart got no verdict until the coordinators were back.

**Cause:** an offer that was put off widened the windows that wait for former holders, and only a coordinator's answer narrowed them again.

**Fix:** its windows are kept apart, until the offer is taken or 5 s have passed (`gateway/src/vetting.rs`, `put_off`).

**Test:** `the_windows_of_an_offer_that_was_put_off_are_free_again_without_a_coordinator` in `gateway/src/owned.rs`.

## The rounds that were left

The backlog still waited in 4 of 36 rounds, all with the coordinators killed within 0.2 s of the first ack. Three more causes:

| Cause | Fix |
|---|---|
| An owner weighed the handovers only when a coordinator's answer came | It keeps the last answer, and weighs it again twice a second. If none has come for this placement, the handovers of all gateways will do (`gateway/src/gateway/tenures.rs`) |
| A handover counted only in the boot that a majority had checked | Those of both holders count in any boot |
| A seat waited until its duplicate was found to be a retry. A duplicate of the same commit was not yet in the log, and its device got the first ack and never sent it again. So that seat's backlog waited while any former holder was unheard | Such duplicates are compared with their own commit, and the wait ends 4 s after the last one (`unvetted` in `gateway/src/intake`) |

With the coordinators killed within 0.3 s, none of 36 rounds waits now.

**Tests:** `rig/deterministic/tests/no_coordinators.rs`.

**Left:** if a gateway is away too, and no coordinator has named the tenures or checked the other holder's disk, readings from before the owner's start still wait for that gateway or for the coordinators.
It may have acked another reading for one of those slots.

## Ended in 0.5

What was left went with the waiting itself: a backlog no longer waits for any former holder, since [both readings of a slot are kept](../keep-both.md).
