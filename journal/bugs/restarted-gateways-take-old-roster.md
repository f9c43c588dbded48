# restarted-gateways-take-old-roster

**Found by** a review of the coordinators' fixes.

**Showed:** one coordinator missed an enrolment, and the other two failed. Gateways that restarted took its roster, and acked a revoked device. The windows stayed wrong, unmarked.

**Cause:** a coordinator that lagged served its map to nodes that had had a later one.

**Fix:** it serves none to such a node, unless most coordinators have no later map either (`lags_behind`).

**Test:** `a_node_that_restarts_gets_no_older_map_from_a_coordinator_that_lags`.

**Cost:** such a node does no work until it hears a coordinator that has caught up.

**Left:** a node that has lost its disk too can't know.
