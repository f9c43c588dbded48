# early-enrolment-takes-undone-seat

Found by a tester of the operator's tools. It remains of [restore-gives-readings-to-wrong-device](restore-gives-readings-to-wrong-device.md).

**Shows:** a restore undoes the enrolment of device 100. The operator resumes with `--dir` before the gateways are back, and enrols device 200, which needs no `--force`.
Once they are back, `export readings --allow-missing` gives all 25 readings of device 100 to device 200, which has never run. It warns that they may be another device's.

**Promise:** an enrolment into the seats of an undone one needs `--force` (`docs/operate/backup.md`, `CHANGELOG.md`).

**Cause:** `awaits_memos` in `coordinator/src/coordinator/requests.rs` holds an enrolment up only while `restored_to` is set, and `resume` clears that.

**Fix:** an enrolment waits for the memos, resumed or not.

**Test:** the case `early-enrolment-takes-undone-seat`.
