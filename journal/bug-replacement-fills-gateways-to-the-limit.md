# replacement-fills-gateways-to-the-limit

**Open.** It is what is left of [replacing-a-gateway-deletes-history](bug-replacing-a-gateway-deletes-history.md). **Found by** a tester of that fix.

**Showed:** with `readings_bytes` and no archive, three gateways were a tenth under the limit, and one was replaced by an empty one. Repair filled the other two to the limit, and the new one to about 60%.
The next sealed period passed the limit, and retention deleted the oldest: 112 acked readings. That happened in 2 of 4 runs, and the other two ended within 0.2% of the limit.

**Cause:** `order_copy` in `coordinator/src/history/repair.rs` tells targets apart only by how far a file would take them over the limit. Below it, their load decides.

**Not tried:** ranking by the bytes that each holds, wherever there is a limit. That should fill the new gateway first.

**Way out:** raise `readings_bytes` before replacing a gateway or its disk, or use an archive.
