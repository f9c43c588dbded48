# moved-relays-strand-devices

**Open.** Found by a tester of the operator's tools, in 0.5.0.

**No control.** Restore a cluster with five relays on new machines. One relay keeps its public address. The devices stay on, and had used two other relays.
Expected: all find the cluster. Got: 5 to 8 of the agent's 10 devices have not after 60 s. All 20 Python devices have. With four relays, all do.

Promise: backup.md, "Devices can stay on" and "Keep the public address of at least one relay". protocol.md, "move on by one with each greeting".

Cause: `greet` in `device/src/device/greetings.rs` picks the flashed relay by `greeter.tries`, but only every fifth try goes there. With 5 or 10 relays it always calls the same ones.

**Test:** `audit/cases/tools/moved_relays_strand_devices.py`.
