# window-late-between-two-aggregators

**Open. Found by** `audit/scenarios/catching-up-beats.toml`. 0.5.0 has it too, in the same windows.

**Shows.** One aggregator returns with an empty disk, a gateway dies 0.15 to 0.3 s later, and the other aggregator then hangs. The window of that return is published up to 1.2 s after its end, where `audit/check` allows 1 s. In the simulation it takes up to 1.45 s, and 0.7 s if no gateway dies.

**Cause.** The aggregator that hangs was waiting for the dead gateway's part. The other may have given that window in its earlier life, and no revision may fall. So it refuses until the feeders' next owner has compared and published them again,
which ends 0.85 to 1.05 s after the death. See `Debt::restoring`.

**Tried.** The drill's client asks for missed windows by time range, and such a query waits for the gateways. So we let a new stream begin four windows back, which waits for nothing. In two runs with 800 devices the windows were as late as before,
since the aggregator didn't have them. That is undone.

**Not taken.** Giving the window as `stale` at once could take a revision back. Believing the next owner before it has compared could too, since a former holder may have more.

**Test.** `known_window_late_between_two_aggregators`, in `rig/deterministic/tests/catching_up.rs`.
