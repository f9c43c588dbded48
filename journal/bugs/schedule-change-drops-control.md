# schedule-change-drops-control

**Found by** a tester of the reserve products. One quarter of a schedule of 390 days was changed, and each controller had 2 Mbit/s. A region without a schedule got no command for up to 7.4 s.

**Cause.** Any change sent the region's whole schedule, about a megabyte. A holder that lacked it after 1 s lost every lease.

**Fix.** Only the changed quarters travel, and a lease needs only its own region's orders. [The design](../leases-by-region.md) has the options and the cost.

**Test.** `one_changed_quarter_of_a_long_schedule_travels_alone` in `crates/coordinator/tests/machine/leases.rs`, and `crates/lease/tests/orders.rs`.
