# restarted-node-waits-for-map

**Found by** a tester of the pacing of whole maps, which brought it in.

**Shows:** 12 regions have sold a month. At the fifth restart in 14 s, controllers took 17 s to command, and an aggregator took 26 s to answer at its fourth. Before the pacing, each took under 1 s.

**Promise:** a running controller on a sound network commands its regions.

**Cause:** `Maps::sent_whole` bars a node from another whole map for 32 µs a byte, which is about 30 s here. The bar outlasts the map's arrival and the node's restart. Each start uses up one of the three coordinators.

**Fix:** the bar holds only for the boot that the map was sent to.

**Test:** the case `restarted-node-waits-for-map`.
