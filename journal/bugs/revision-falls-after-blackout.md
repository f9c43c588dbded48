# revision-falls-after-blackout

**Found by** the outside audit, in `audit/scenarios/site-lost-after-dark.toml` on starved cores. It did not show in one run on free cores.

**Showed:** about 5 s after a blackout from which one site did not return, a region's earlier windows had revision 3,029 for a second, where they had had 4,000. They were `stale`. api.md promises 503.

**Cause, by reading only:** the refusal ends once a feeder's present owner has compared with its copy and published again, though a former holder may still have readings (`settle` in `aggregator/src/feeds.rs`).

**Not tried:** refusing until that gap has closed. It would last for as long as such a holder is away.

**Test:** `audit/known/drills/slow-holder-after-dark.toml`. It needs no starved cores: one gateway's links to the others are delayed by 900 ms, and revision 254 follows 408, marked `stale`.
It also shows if that gateway is cut from the other gateways, or from the coordinators. 736d681 has it too.

**Ended.** The refusal now lasts until the former holders have handed over too. It does not wait where every holder of some readings is away, which answers the objection above.
