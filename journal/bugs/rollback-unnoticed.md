# rollback-unnoticed

The cases `rollback-unnoticed` and `rollback-lifts-stop` show what is fixed. The last paragraph has what is left.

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

**Fix for snapshots of every server:** the archive doesn't go back with them. Aggregators tell the coordinators the newest settings that its manifests had at their start, and a version that the log
has leapt over stops the fleet in the same way. It needs nothing of the devices. The tests are `the_archive_shows_a_rollback_of_every_server_and_no_power_cut` and
`an_aggregator_tells_of_the_settings_that_it_found_and_not_of_those_that_it_wrote`. Whoever can write to the archive can so make the fleet stop after a restart.

**Left:** such snapshots without an archive, or if the order had not reached a manifest, which takes about 2 s. The old orders also hold until an aggregator has listed the archive: leases can't wait for a store that may be down.
If the nodes that kept their disks start last, they hold until two of them have.

**No fix exists for that.** A fix needs a witness that didn't go back. Without an archive only the devices are left, and they can't tell:

| Devices | What they show |
|---|---|
| They have lost power too | Nothing. Every disk and device has just what a power cut at the moment of the snapshots would have left, and after a power cut control must return unasked |
| They stayed on, with the firmware of 0.3 | They send seats, sample times, boot counts, counters, a round trip and the number of the key list. None follows from a map, an epoch or an order. The one trace is a gap between a log's last reading and a device's oldest unacked one. After 10 minutes a power cut leaves the same gap, and so do a lost pair of gateways and a device that didn't sample. Stopping for it would stop fleets after plain power cuts |
| They stayed on, with a new frame for the last map version | A device learns that version only every 20 s, so the last orders would still go unnoticed. Versions are not signed, so 25 stolen keys could stop the fleet. It would help only fleets that have been flashed anew, and was weighed and not built |

Probing old firmware was worked through too: a device ignores a route or a command that is older than its last. But silence is also what loss looks like, the probe would need an epoch that may have been issued, and
control would wait for it after every power cut.

**Ended in 0.5,** for every stop that a device has heard. The proof above is about what devices can *show*. They need show nothing: each saves the signed stamp of a stop, and obeys only a later arming.
[stops.md](../stops.md) has the design.

**Fix for all else, by devices that stayed on.** A device that sees the map's version leap [reminds](../../docs/protocol.md#reminders) its relays of the version that it had. If 25 of a relay's devices name one that the log
has leapt over, that counts as the relay's own word, and two such relays stop the fleet. Epochs and tickets would say less: an order changes neither.

The objection above was that 25 stolen keys could stop the fleet. Relays now listen only for their first two minutes, when so many keys can set the time anyway, and it works once for each blackout.

**Left:** firmware of 0.5.0, devices that have lost power too, and orders of the last 20 s before the servers stopped, if no other map was lost with them. The table above says why.
