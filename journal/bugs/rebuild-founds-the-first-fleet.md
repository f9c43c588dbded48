# rebuild-founds-the-first-fleet

**Found by** reading, and shown by the test below.

**Showed:** the file of a `rebuild` was copied to only some coordinators. One without it led first, and founded the fleet of its config: armed, and without the archive's roster and readings.

**Fix:** coordinators tell each other that they have such a file. A leader without it then founds nothing, and logs what to do.

**Test:** `a_leader_without_the_file_of_a_rebuild_founds_nothing_while_another_has_had_it`.

**Left:** a majority that has the ordinary `form-cluster`, and starts before any coordinator with the rebuild's, can't know of it. That cluster leaves the archive alone, and raises `ArchiveUnlisted`.
