# restore-calls-saved-time-off

**Found by** a tester of the operator's tools.

**Showed:** a region got its first devices after the backup. Coordinators and aggregators lost their disks, and the enrolment was repeated after the restore. The undone time was `off` for good, though the gateways had its readings.

**Cause:** all time before a region's first enrolment counted as off, and had no gap in the command log.

**Fix:** that ends where a restore may have undone an enrolment in the region (`aggregator/src/undone.rs`). From there on only the catalogue's evidence makes a time off. A region that gains a feeder has its absences held against the sealed files again.

**Test:** `a_time_whose_enrolment_a_restore_has_undone_is_not_off_and_the_time_before_it_is`, and the tester's case.
