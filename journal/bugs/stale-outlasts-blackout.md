# stale-outlasts-blackout

The mark was true, so no answer was wrong. It ended late.

**Found by** `audit/scenarios/site-lost-after-dark.toml`, in four runs of five, three of them on idle cores.

**Showed:** after a power cut of all servers from which one site never returned, a few answers were still `stale` 3.6 s after the others had started. The bound is 3 s.

**Cause:** a coordinator that starts gives every node 3 s to appear (`START_UP` in `placement/watch/liveness.rs`). Only then do the absent gateways lose their feeders, and the handover comes on top.

**Weighed, not built:** a wait of 2 s would meet the bound. But machines don't boot together, and each gateway that missed it would have its feeders moved and copied while all backlogs drain.

**Fixed:** the wait now follows the gateways. Once most of them work, an absent one has 1 s from the last that appeared, and never more than the old 3 s. Machines that come up one after
another extend it, and one that is later gets its feeders back. Taking the copy's word that it has confirmed nothing would also have ended the mark, but left the devices unserved for as long.

**Test:** `after_a_blackout_from_which_a_gateway_stays_away`, in `rig/deterministic/tests/stale_ends.rs`.
