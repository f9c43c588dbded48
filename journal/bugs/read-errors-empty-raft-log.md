# read-errors-empty-raft-log

**Found by** a review of the design, in 0.3.0.

**Showed:** a second of EIO at a start replaced each sound `raft.log` with an empty one.

**Cause:** any EIO was taken for an empty log, and the first write replaced the file.

**Fix:** the file is read up to the bad sector. Nothing is written to a folder whose log is unreadable, damaged or missing until the others can make
up for it. Meanwhile an unreadable file is tried every second, and the process starts again once it can be read. Before it is replaced it is kept as
`raft.damaged`, and no kept file is overwritten.

**Tests:** `a_file_that_cannot_be_read_is_left_alone_until_others_stand_in_and_is_then_kept`, `most_disks_empty_or_unreadable_wait_for_an_operator`.

**Cost:** kept files stay until the operator deletes them.

**Left:** an EIO while the file is opened ends the process, as before, with nothing changed.
