# rebuild-frees-undone-seat

**Fixed. Found by** a tester of the fixes to restores.

**Showed:** a restore undid an enrolment whose readings were archived, and it was not repeated. The cluster was later rebuilt. A new device then took that seat without `--force`.
An export with `--allow-missing` gave it the other's 25 readings, with a warning that they may be another device's. Before the rebuild, that enrolment is refused.

**Promise:** an enrolment that would give stored readings to the wrong device needs `--force` (`docs/operate/backup.md`).

**Cause:** the undone seats are only in the coordinators' state and in the archive's last two rosters. A rebuilt cluster reads only its own life's rosters (`seatings` in `archive/src/audit.rs`).
Two later rosters push the old one out, so a second restore without the gateways' disks frees the seat too. The manifest could keep them, but aggregators, which write it, aren't told the undone seats.

**Fix:** [the roster never goes back](../roster-never-goes-back.md). No seat is undone any more, so the archive's roster always has it. The case now also demands every reading under its own device.

**Test:** the case `rebuild-frees-undone-seat`.
