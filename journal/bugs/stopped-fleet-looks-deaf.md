# stopped-fleet-looks-deaf

**Open.** Found by a tester of control, in 0.5.0.

**Broken promise.** Ten of a feeder's 200 devices lose their acks for a second, just before the fleet stops sampling. The gateway acks all their retries.
Expected nothing. Got "gateway:0 doesn't hear its devices" from all three coordinators, and the feeder on one copy for 0.9 s while it moved.

Promise: placement.md, "A node is judged by the work that it completes". journal/calm-placement.md has this as mended.

Cause: `coordinator/src/placement/watch/feeders.rs`, `unheard_joins`. `Peak` keeps joins for up to 2 s, and the owner counts as deaf after 1.2 s without a frame. So joins from before its last frame count against it.

**Test:** `audit/cases/control/stopped_fleet_looks_deaf.py`.
