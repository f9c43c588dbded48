# full-disk-keeps-feeders

**Found by** an outside test of 0.6.0.

**Shows:** a new gateway's disk fills between its start and `node add`. Feeders move onto the gateway and stay, and 4 of 16 devices get no ack a minute later. `status --wait` blames the public port.
Once each, it also showed with a read-only disk, without inodes, at a restore, and after a restart that followed an enrolment.

**Cause:** a gateway without a saved roster refuses every batch, so its log is never written and never fails. The failed save of the roster was only logged.

**Fix**

- A failed read or write of the roster counts as `disk_failed`, and so does one that has hung for 15 s.
- Coordinators get the version of each gateway's saved roster. No feeder moves by choice to a gateway that lacks the newest. One that alone has made no progress for 10 s loses its feeders, whatever the cause is.

**Wrong guess:** the version was already a gauge of the report, but a gateway's report to the coordinators has no gauges. The first try therefore did nothing, which its test showed.
Counting the roster's save as a slow commit would have needed no new rule. But a large enrolment takes seconds to save, and the last gateway to finish would have lost its feeders.

**Cost:** about 40 bytes in each report. A gateway of 0.6.0 doesn't send the version, and is judged as before.

**Tests:** the case, and `a_gateway_that_alone_lacks_the_roster_loses_its_feeders_and_is_not_tried_again` in `crates/coordinator/tests/machine/symptoms.rs`.
