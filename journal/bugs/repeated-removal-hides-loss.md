# repeated-removal-hides-loss

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** two gateways lost their disks, and one was removed by force. After a restore that was repeated, and the other came back empty. The loss was named only for the feeders that
the two had shared in the backup.

**Cause:** a gateway that had left counted as having handed everything on, though its one other holder was merely away.

**Fix:** it counts as a lost log like any other. Only two that had both left name no loss together.

**Test:** `a_gateway_that_had_been_removed_by_force_still_counts_as_the_partner_of_one_that_is_lost_later`.
