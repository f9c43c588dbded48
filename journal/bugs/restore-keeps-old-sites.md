# restore-keeps-old-sites

**Showed:** nodes were restored onto machines in another site. The map kept the old one, so both copies of some feeders were in one site, while `status` said
that its loss is survived.

**Found by** a tester of the operator's tools.

**Cause:** heartbeats and the entry that follows a node had only its addresses.

**Fix:** they have its site too. At other times than after a restore, the coordinators log a site that differs.

**Tests:** `coordinators_that_have_moved_find_each_other_after_a_restart_and_a_restore`.
