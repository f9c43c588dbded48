# restore-serves-old-coordinators

**Showed:** after a restore from a backup whose coordinators had been replaced, other nodes stayed down for good.

**Found by** the seeded test of the coordinators.

**Cause:** until they have the time, coordinators serve the map that they have, so that relays can ask the devices. That was the backup's, and nodes then turned
to the coordinators that it names.

**Fix:** a map that doesn't name the voters is not served. Such a restore starts at a tentative time, a second later.

**Tests:** `no_node_gets_the_map_of_a_backup_whose_coordinators_have_been_replaced`.
