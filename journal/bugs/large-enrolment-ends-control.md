# large-enrolment-ends-control

Found by a tester of the clients, in 0.5.0.

**No control.** 60 batteries give a dispatch of 100 kW. `enrol` adds 600,000 devices to their region, on new feeders. Those are not switched on yet.
Expected: the dispatch goes on, or the file is refused. Got: exit 0, and from 30 to 70 s later all 60 are on their default, with 0 W. With 600 devices nothing changes. 3 of 3 runs.

Breaks operating.md, where such devices only "count as silent until they report", and control.md: "If fewer than 600 members are heard, the controller raises the quota to call in more meters".

Cause: `members` and `quota` in `core/src/panel.rs` draw voters from all enrolled devices, and the quota ends at 255. Too few of the running devices may vote to make the quorum of 16.

**Fix:** relays [invite meters of any rank](../quorum-of-the-counted.md#who-votes), and a controller takes them all while the highest quota would call under 32.

**Tests:** `crates/controller/tests/quorum.rs`, and `audit/cases/control/large_enrolment_ends_control.py`.
