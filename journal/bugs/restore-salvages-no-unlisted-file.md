# restore-salvages-no-unlisted-file

**Open.** It is what is left of [restore-hides-damaged-file](restore-hides-damaged-file.md). **Found by** a tester of the operator's tools.

**Showed:** after a restore, all readings of a file that was sealed since the backup are named as lost if its last copy has a damaged index. Without a restore it is mended, and loses nothing.

**Cause:** a salvage needs the file's seal and feeders. Only its index and the undone catalogue had those.

**Not built:** listing the file with a guessed seal would condemn a sound copy that returns later. A salvage that finds the feeders by itself, and lists only its new file, would avoid that. It was not reached.

**Test:** `known_restore_salvages_no_unlisted_file`.

**Way out:** restore from a backup that is newer than the file, or use an archive.
