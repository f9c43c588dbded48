# arming-misses-resume

**Fixed.** Found by a tester of the fix of [open-dialog-acts-on-newer-order](open-dialog-acts-on-newer-order.md).

**Shows:** under an emergency stop, a disarmed region has a suspended setpoint of 100%. Its Arm dialog says only "It will start when the fleet is resumed."
Another operator resumes while the dialog is open. Arm is still taken, and the region goes to full activation at once, by a setpoint that the dialog didn't name.

**Breaks** the aim of that fix, that an order whose dialog is out of date is refused. `docs/integrate/api.md` doesn't list a resume among the orders that give an arming 412.

**Cause:** `Order::is_superseded_by` (`crates/core/src/message/admin.rs`) refuses a resume after an unseen arming, but not an arming after an unseen resume.

**Fix:** an arming that was worded under a stop asks for the status once it is confirmed, and is refused if the stop has gone.

**Not taken:** a 412 from the coordinators. A program of 0.5.0 may resume and then arm with one version.

**Left:** a resume within that one round trip.

**Test:** the arming, in `crates/aggregator/console/test/wording.test.js`. It passes without the resume.
