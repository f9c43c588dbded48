# restore-salvages-no-unlisted-file

It was what was left of [restore-hides-damaged-file](restore-hides-damaged-file.md). **Found by** a tester of the operator's tools.

**Showed:** after a restore, all readings of a file that was sealed since the backup are named as lost if its last copy has a damaged index. Without a restore it is mended, and loses nothing.

**Cause:** a salvage needs the file's seal and feeders. Only its index and the undone catalogue had those.

**Not built:** listing the file with a guessed seal would condemn a sound copy that returns later. A salvage that finds the feeders by itself, and lists only its new file, would avoid that. It was not reached.

**Ended in 0.5.** The gateway salvages such a file without a seal. Its blocks name their feeder and span, and the index begins with the sum of their fingerprints, which shows whether the last block was found.
The catalogue adopts the new file from the gateway's inventory, like any that it doesn't list, and only then narrows the loss. The damaged file is never listed, so a sound copy that returns still counts.

A first draft would have lost readings in silence. Two damaged files of one period had equal losses, so only one was named, and its salvage would have withdrawn it for both. Each now has its own.

**Left:** without a seal no copy can be fetched, so two damaged copies don't mend each other. One is salvaged, what it lacks is named as lost, and both stay on their disks.

**Tests:** `a_file_that_no_catalogue_lists_is_salvaged_by_what_its_blocks_say` and `damaged_files_that_the_backup_lacks_lose_only_their_bad_blocks`.
