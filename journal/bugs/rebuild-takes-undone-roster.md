# rebuild-takes-undone-roster

**Showed:** a restore undid an enrolment, which was not repeated. No roster was archived from then on, and after `rebuild` one device's readings were on
another's pages.

**Found by** a tester of the operator's tools.

**Cause:** rosters were named by their seats first, so that one from a backup would not replace a later one.

**Fix:** they are named by their version, which rises across a restore. The archive's larger roster is spared only until the operator enrols or resumes.

**Tests:** `a_catalogue_from_a_backup_takes_over_what_was_archived_since_and_spares_the_later_roster_until_the_resume`.
