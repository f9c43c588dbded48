# drain-moves-recent-copies-into-one-site

**Found by** a tester of the core, in the fix of [removal-leaves-copies-in-one-site](removal-leaves-copies-in-one-site.md).

**Showed:** a gateway was removed while its only neighbour in the site was away. The other site's loss then took the readings of the last minutes, which had been acked in both.

**Cause:** that fix covered sealed files alone. A draining gateway's tenure was cut back once a pair in one site had its readings, and sealing preferred such a pair to it.

**Fix:** it seals where it adds a site (`history/sealing.rs`), and [its removal waits](restarted-drainer-leaves-copies-in-one-site.md) while the new pair is in one other site.

**Test:** `a_draining_gateway_keeps_its_log_and_seals_it_while_its_neighbour_is_away`.

**Cost:** the removal waits for the neighbour, for at most `repair_after_s`. New readings are in one site meanwhile, which `site_losses` shows.
