# outdated-config-splits-restore

**Found by** a tester of the coordinators' fixes.

**Showed:** three coordinators had grown to five, and the first three kept their old `node.toml`, against the guide. A restore on all five dropped the two new ones. By reading, a cut during that restore left two majorities:
two of the old config's three, and three of the backup's five. The test shows that for the first side.

**Cause:** a bare majority of the config replaced the backup's voters, and did not wait for their answers.

**Fix:** a config that names fewer coordinators than the backup replaces them only after 250 ms, and only if all of its own answer, or most of the backup's (`coordinator/src/raft/guard.rs`). So those that it lacks are too few to go on.

**Test:** `a_config_that_names_fewer_coordinators_than_the_backup_leaves_the_others_no_majority`.

**Cost:** a restore from five coordinators onto three new ones needs all three.

**Left:** those that don't answer in time are still dropped, and need `node add`. After growing from three to seven, or from one, the new ones are a majority by themselves. The old configs then look just like those of a restore onto
fewer machines, so only the guide's step helps: hand out every `node.toml`. Both sides would start stopped.
