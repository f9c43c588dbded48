# reboot-wedges-upgrade

**Fixed. Found by** an outside test of the fix for [way-back-stops-acks](way-back-stops-acks.md). 0.6.0 doesn't have it.

**Showed:** each machine ran one node of each role. In the upgrade from 0.5.1, the first machine rebooted after its coordinator had been rolled, so its gateway and aggregator started with 0.6 too.
`deploy/machines roll` then restarted no further node. It waited for "without coordinator:0, gateways of release 0.6 would take no new roster", which only the upgrade of another coordinator ends.

**Cause:** `is_last_to_serve_new_gateways` adds a reason that is about one node, and `obstacles` holds it against every node. `--force` doesn't pass it.

**Fix:** a roll holds that reason only against the coordinator that it names. A plain `status --wait` names no next node, and still waits.

**Test:** the case of this name.
