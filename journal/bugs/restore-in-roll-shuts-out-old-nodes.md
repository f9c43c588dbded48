# restore-in-roll-shuts-out-old-nodes

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** only the coordinators were upgraded from 0.5.1, and a backup was restored. The log went on to format 6, so no gateway or aggregator got a map. There were no acks, no API and no `resume`.

**Cause:** the format of a restore depended on the coordinators alone.

**Fix:** a backup of format 5 is restored once a gateway or aggregator is heard, and keeps its format if any that is heard runs 0.5.1, [unless a gateway may have a later roster](restore-in-roll-drops-saved-roster.md).

**Left:** an old node that starts after a new one is still shut out until it is upgraded. The aggregators are upgraded before the gateways, so `status` then says so.

**Tests:** the case of this name, and `a_restore_shuts_out_no_node_of_the_older_release`.
