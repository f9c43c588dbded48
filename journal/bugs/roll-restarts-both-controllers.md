# roll-restarts-both-controllers

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** a relay held step 3 of `rotate command` back, and a release whose controller fails at its start was rolled. Both controllers were restarted without a wait, and 0 of 8 devices obeyed.

**Cause:** the script skipped its wait whenever a relay waited for a controller, or the node lacked keys, whatever else was amiss.

**Fix:** such a node still waits until every other of its role has reported since the last restart, and is neither down nor catching up.

**Cost:** a dead node of that role must be started or removed first.

**Test:** the case of this name, and `restarts_that_mend_the_keys_come_one_at_a_time`.
