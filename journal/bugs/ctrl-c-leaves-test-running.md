# ctrl-c-leaves-test-running

Found by an outside test of 0.6.0.

**Showed:** after `arm all` during `prequalify`, Ctrl-C ended the program without a warning. The test ran on for 27 minutes, and 49.7 Hz got 0 of 60 kW.

**Cause:** the test was cleared with `If-Match` of its own order. Any later order for the region refuses that, and the 412 was taken to mean that the test had been replaced. The series' next test was refused in the same way.

**Fix:** the program knows its test by its kind and start, and keeps the newest map version in which it has seen the test run. After a refusal it reads the status, and clears again while the test is still its own. Every other failure is warned of.

**Not chosen:** narrowing which orders refuse a clearing is a rule of the coordinators' log, and needs a new format. Dating the clearing by the test's own order rests on two clocks that drift for half an hour.

**Test:** `audit/cases/orders/ctrl_c_leaves_test_running.py`.
