# old-gateway-joins-after-upgrade

**Fixed.** **Found by** a tester of the operator's tools.

**Showed:** once all nodes had this release, and gateways took carried readings, a gateway or aggregator of 0.5.0 on an empty folder was admitted. It can't read blocks that have those.

**Cause:** the coordinators looked at releases only until they had logged that all readers were upgraded.

**First fix:** from then on, the heartbeats of a gateway or aggregator that reports 0.5.0 don't count. It shows as down and gets no work, and the coordinators' logs say why.

Such an aggregator still got maps, and so answered requests.

**Fix:** a node that states no [data folder](../committed-folders.md) gets no map, and `status` says that it runs an older release.

**Tests:** `a_node_of_an_older_release_gets_no_map`, and the case of this name, with an older binary.
