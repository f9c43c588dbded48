# stand-in-shows-short-window

**Open, and not traced.** `cargo run -p nordlicht-deterministic -- 104022742` shows it.

After a blackout, both owners of a region are down, one with an empty disk, and a gateway's disk fails its reads until 9.6 s. Devices are cut off until 9.4 s.
At 9.8 s the third aggregator shows feeder 1's window with no reading, as `partial` but not `stale`, although a gateway had published one. The run ends there, so it doesn't tell for how long.

**Test:** `known_stand_in_shows_short_window`.
