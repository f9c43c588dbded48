# old-cursor-skips-rows

**Found by** an outside test of 0.6.0.

**Showed:** A backup of `.cursor` was unpacked over the present one, and later files were taken away, as the follower advised. 631 of 792 rows never came again, and no gap was named.

**Cause:** The newer mark of where the log starts survived. The log drops blocks from before that mark in silence, while the audit called their spans whole.

**Fix:** A log is trimmed only after its cursor is saved, so one that starts after its cursor is of another history. The follower refuses it, and says to put the backup into an empty folder, which delivers the rows again.

**Cost:** None.

**Test:** the case `old-cursor-skips-rows`.
