# After a pause of 630 to 650 s, `final` windows lacked readings that were acked a moment later

**How it showed.** A tester of the core promises paused every server for 633 s. A `final` window went from revision 2 to 88.

**Cause.** An owner's word named commits that were overdue, and not readings that still waited in an intake.

**Fix.** A gateway that has stood still for over 4 s compares all its feeders again, so its word names them until those readings are published (`gateway/src/gateway/mod.rs`).

**Test.** `rig/deterministic/tests/pauses.rs`, which failed before.

**Cost.** After such a pause its feeders show as on one copy for one more commit.
