# console-hides-restore

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** A restore undoes a feeder's limit. The console's only alarm is "EMERGENCY STOP: devices keep their own schedules. By the coordinators". Its dialog for a resume says only that armed regions will follow the frequency again. Just one row of the audit table tells of the restore.

**Promise.** `docs/operate/operating.md`: the console shows the status, which has the mark `RESTORED FROM A BACKUP`. Later orders must be repeated before a resume.

**Cause.** Neither `alarms.js` nor `consequences.js` reads `restored_to`.

**Fix.** The banner and the dialog of a resume both say that orders are undone, and when the backup ends.

**Test.** The case of this name, which is wrong on the build before.
