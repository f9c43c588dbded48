# removal-leaves-copies-in-one-site

**Found by** a tester of the core.

**Showed:** a gateway was removed while its only neighbour in the site restarted. Its files were copied to the site that had their other copy, and the loss of that site then lost acked readings.

**Cause:** sites were checked only when the drain was ordered. Deleting a draining holder's copy, and the removal, counted copies alone.

**Fix:** both keep a file's only copy outside one site, for as long as a gateway that stays could take it.

**Test:** `a_draining_gateway_keeps_the_only_copy_in_its_site_while_its_neighbour_is_away`.

**Cost:** such a removal waits for the neighbour, for at most `repair_after_s`.
