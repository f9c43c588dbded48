# slow-node-never-catches-up

**Found by** reading. A node that is over 32 maps behind gets the whole map, and streams of setpoints make many maps a second.

**Cause:** it repeats its fetch every 150 ms, and each repeat put another whole map on its slow link. The one that arrived was itself over 32 maps old, so it could be no base for changes.

**Fix:** a coordinator keeps the last whole map that it has sent each node as a base, and sends one node whole maps at no more than 250 kbit/s.

**Weighed:** a node that backs off would be seconds late after every cut of its streams, however small the map.

**Cost:** one map of memory for each node, at most. If a map of 300 kB is lost, that coordinator sends the next after 10 s. The others answer meanwhile.

**Test:** `a_node_behind_a_slow_link_catches_up_with_a_stream_of_maps`. Without the fix, the node had map 121 of 500.
