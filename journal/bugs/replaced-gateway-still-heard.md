# A hung machine that woke after its replacement still spoke for its gateway

**Found by** a tester of the operator's tools, who gave a paused gateway a new address and then woke the old process.

**How it showed.** For as long as that ran, new windows and pages were `stale`, feeders flapped to `one_copy`, and exports failed.

**Cause.** Links checked a sender's id and not its address. Only heartbeats were held against the map. Each call of the old machine also ended the new one's stream.

**Fix.** A node that speaks from another address than the map's is treated like one that was removed, and its streams are kept apart (`runtime/src/link`). Coordinators are exempt, since they make the map.

**Test.** `a_replaced_machine_is_not_heard_and_ends_no_connection_of_its_successor` in `runtime/tests/runtime/links.rs`.

**Cost.** After `node add`, a moved node is heard by each other one only once that has the new map.
