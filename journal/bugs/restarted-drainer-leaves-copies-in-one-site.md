# restarted-drainer-leaves-copies-in-one-site

**Found by** a tester of the gateways' fixes, in that of [drain-moves-recent-copies-into-one-site](drain-moves-recent-copies-into-one-site.md).

**Showed:** a gateway was removed while its only neighbour in the site was away, and the other site's loss then took acked readings. It had restarted during its drain, or had been away or full before it.

**Cause:** a removal went by the catalogue's holders. A tenure is cut back once the new pair has its readings, even a pair in one site. The gateway then held nothing by the catalogue, though its log was the only copy in a second site.

**What failed:** keeping the tenures of a draining gateway, and then keeping them through its restarts. Both came too late for one that had lost them before its drain, and are gone.

**Fix:** the removal no longer asks what the gateway holds. It waits while any readings that its log may have are in one other site, and a gateway that stays could give them a second (`coordinator/src/absences.rs`).
That also holds while the gateway restarts during its drain, unless the order is forced.

**Tests:** `a_gateway_that_holds_no_tenure_is_not_removed_with_the_only_log_in_a_second_site`, `a_draining_gateway_keeps_its_log_and_seals_it_while_its_neighbour_is_away`,
`such_a_removal_waits_for_no_neighbour_that_is_lost_or_drained_nor_if_forced_on_a_gateway_that_is_down`.

**Cost:** the removal waits for the neighbour, for at most `repair_after_s`, even if this log has none of those readings. A coordinator that restarts begins that wait anew.

## Again, with sealed files

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** a removal waited, since the gateway's neighbour had no room for its files. The gateway restarted for 3 s, and the removal said `Done`. The other site's loss then took 208 of 416 acked readings.

**Cause:** the fix above covered only the log. For sealed files, a gateway that was down needed just one other copy.

**Fix:** [one test of what is left](../one-test-for-a-removal.md), which replaces that fix and its timer.

**Tests:** `a_gateway_that_is_down_goes_only_once_its_site_has_its_files`, and the others in the coordinator's `machine/removals.rs`.

**Cost:** a dead gateway's removal waits for its files to be copied, unless it is forced.
