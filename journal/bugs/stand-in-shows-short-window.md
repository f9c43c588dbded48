# stand-in-shows-short-window

**Open, and not traced.** `cargo run -p nordlicht-deterministic -- 104022742` shows it on 0.5.0.

After a blackout, both owners of a region are down, one with an empty disk, and a gateway's disk fails its reads until 9.6 s. Devices are cut off until 9.4 s.
At 9.8 s the third aggregator shows feeder 1's window with no reading, as `partial` but not `stale`, although a gateway had published one. The run ends there, so it doesn't tell for how long.

**Test:** none fails. That seed passes on 0.5.1, but any change of timing can do that, and only one seed of 31,000 showed it. So the bug counts as open until it is traced on 0.5.0.
