# moved-coordinators-strand-restarts

**Found by** a tester of the operator's tools.

**Showed:** all coordinators got new addresses by the guide. No other node came back from its next restart.

**Cause:** a starting node called only the addresses of its config, and the guide hands out only the moved node's.

**Fix:** a node keeps the coordinators' addresses of its last map in `map-version`, and calls both. It drops them once its config names other coordinators, so that none that has outlived a restore can win it back.

**Test:** `a_node_that_restarts_finds_coordinators_that_have_all_moved_since_its_config`.

**Left:** a node with an empty disk, or that was down for all the moves, has only its config. The guide now says to hand those out too.
