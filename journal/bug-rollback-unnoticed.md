# rollback-unnoticed

**Found by** a review of the coordinators and a trial of the operator's tools, in 0.3.0.

**Showed:** the fleet started armed on old orders after folders were put back with `mv`, with two unmounted disks, and with a touched log of 0.2.

**Cause:** a copy was known only by its ctime against a record that format 1 lacks, and missing logs were no reason to stop.

**Fix:** a log notes its folder's time of birth and its coordinator. Format 1 is dated by its last mark. With most logs empty or damaged, all wait.
For snapshots of whole disks, all other nodes save the highest map version that they had, and a version that the log has leapt over stops the
fleet before they get a map (`shown.rs`).

**Tests:** `a_log_is_a_copy_if_its_file_or_folder_is_not_the_one_that_it_was_written_to`, `two_disks_that_are_not_mounted_are_waited_for`,
`a_rollback_that_no_file_shows_is_noticed_by_a_controller_that_starts_late`, `a_rollback_of_all_but_the_gateways_and_aggregators_stops_the_fleet`. At first only controllers and relays saved it.

**Cost:** one small fsync on each node for each map. The keys of any two nodes can stop the fleet. One older test expected one log of
three to go on armed, and now restores.

**Left:** snapshots of every server's whole disk. If the devices have lost power too, no fix exists: every disk then has just what a power cut at the moment of the snapshots would have left,
and after a power cut control must return unasked. A device that stayed on knows a later map, but no frame of the protocol carries that, so it would take new firmware. That was not built.
If the nodes that kept their disks start last, the old orders hold until two of them have.
