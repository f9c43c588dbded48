# stale-outlasts-blackout

**Open.** The mark is true, so no answer is wrong. It ends late.

**Found by** `audit/scenarios/site-lost-after-dark.toml`, in four runs of five, three of them on idle cores.

**Showed:** after a power cut of all servers from which one site never returned, a few answers were still `stale` 3.6 s after the others had started. The bound is 3 s.

**Cause:** a coordinator that starts gives every node 3 s to appear (`START_UP` in `placement/watch/liveness.rs`). Only then do the absent gateways lose their feeders, and the handover comes on top.

**Weighed, not built:** a wait of 2 s would meet the bound. But machines don't boot together, and each gateway that missed it would have its feeders moved and copied while all backlogs drain.

**Test:** `known_stale_outlasts_blackout`, in `rig/deterministic/tests/stale_ends.rs`.
