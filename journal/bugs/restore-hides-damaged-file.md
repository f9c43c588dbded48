# restore-hides-damaged-file

**Found by** a tester of the operator's tools.

**Showed:** a file was sealed after the backup. One holder lost its disk, and the other's copy had a bad bit in its index. After the restore its readings were gone, and nothing was `stale` or named as lost.

**Cause:** a restore takes over only files that can be opened, and took the time of the others for time without readings.

**Fix:** a damaged file of the undone time that no list has is named as a loss, until a sound copy turns up (`coordinator/src/history/missing.rs`). The damaged copy stays on its disk.

**Test:** `a_damaged_file_that_the_backup_lacks_is_a_loss_until_a_sound_copy_is_back`, and the tester's case.

**Left:** its sound blocks [are not salvaged](restore-salvages-no-unlisted-file.md).
