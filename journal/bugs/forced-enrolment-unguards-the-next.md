# forced-enrolment-unguards-the-next

**Found by** a second reader. It remained of [archived-readings-go-to-new-device](archived-readings-go-to-new-device.md).

**Showed:** after a restore without the gateways' disks, only the first enrolment needed `--force`. A later one could take an undone device's seat, and `export --allow-missing` then gave it that device's readings, with a warning.

**Cause:** nothing told the coordinators which seats the archive's roster has.

**Fix:** the aggregator that audits the archive sends the enrolments of its rosters first, and the leader logs them as it does those of a memo. Until then every enrolment needs `--force`. Without an archive, that lasts until the `resume`.

**The same mistake with memos:** only an enrolment that took the first seat of an undone one was checked. So forcing one device onto it freed the rest. Now any overlap counts.

**Weighed:** asking for `--force` until the `resume` in every cluster. That passed the case as it was, and would have left the seats open from then on. So the case now resumes first.

**Cost:** the audit reads up to two rosters. An undone file that is repeated in parts needs `--force` for all but the last.

**Tests:** the case `forced-enrolment-unguards-the-next`, which fails without the fix, and two in `coordinator/tests/machine/restores.rs`.
