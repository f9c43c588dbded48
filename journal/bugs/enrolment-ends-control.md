# enrolment-ends-control

Found by a tester of the clients, in 0.5.0.

**No control.** 12 batteries give a dispatch of 20 kW. `enrol` adds 20 devices on a new feeder, which are not switched on yet.
Expected: the dispatch goes on, or the file is refused. Got: exit 0, and from 10 to 50 s later all 12 are on their default, with 0 W. 3 of 3 runs.

Breaks operating.md, where such devices only "count as silent until they report". control.md names the quorum, but not that an enrolment raises it.

Cause: the census in `controller/src/estimator/mod.rs` (line 334) sets the quorum to half of the enrolled devices, up to 16, whether or not they have ever run.

**Fix:** the quorum goes by [the most devices that have held tickets](../quorum-of-the-counted.md).

**Cost:** a controller that starts in a long outage takes the devices that are left for the whole region. No others can obey it.

**Tests:** `crates/controller/tests/quorum.rs`, and `audit/cases/control/enrolment_ends_control.py`.
