# held-setpoint-replaces-newer

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** a held-up +50 kW replaced a -50 kW that was decided 4 s later.

**Cause:** both had the date of the sender's last reply, as the manual says. Among dates within 100 ms, the last to arrive won.

**Fix:** a tie loses. The Rust client gives its own orders rising dates, since it can decide two in a millisecond. See [one date and one judge](../order-dates.md).

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`, and `a_setpoint_that_is_tried_again_with_the_newest_version_replaces_none_that_was_decided_later`.

**Cost:** if the older one arrives first after all, the newer gets 412. Nothing tells the two cases apart. The refusal brings a new time.
