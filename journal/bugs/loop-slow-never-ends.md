# loop-slow-never-ends

**Found by** a tester of devices and clients, as this and `idle-relay-keeps-loop-slow`.

**Showed:** `LoopSlow` fired for minutes after slow links had recovered, and for good after a paused relay had lost its feeders.

**Cause:** a relay's round trips aged by their number, and its other delays only with the next command.

**Fix:** round trips count for 40 to 80 s, and a relay that has had no command for 3 s states no delay. A fan-out that is replaced or expires counts with the time that it had taken.

**Tests:** those of `relay/src/round_trips.rs` and `relay/src/slowest.rs`, and `fan_outs_that_never_finish_show_how_long_they_have_taken`.
