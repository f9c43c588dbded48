# moved-relays-strand-devices

Found by a tester of the operator's tools, in 0.5.0.

**No control.** Restore a cluster with five relays on new machines. One relay keeps its public address. The devices stay on, and had used two other relays.
Expected: all find the cluster. Got: 5 to 8 of the agent's 10 devices have not after 60 s. All 20 Python devices have. With four relays, all do.

Promise: backup.md, "Devices can stay on" and "Keep the public address of at least one relay". protocol.md, "move on by one with each greeting".

Cause: `greet` in `device/src/device/greetings.rs` picks the flashed relay by `greeter.tries`, but only every fifth try goes there. With 5 or 10 relays it always calls the same ones.

**Fix:** `tries` counts only the greetings that go to flashed relays, as in the Python device. It needs new firmware. `a_device_whose_relays_are_gone_tries_each_of_its_provision_however_many_those_are` plays 3 to 10 relays.

**Test:** the case `moved-relays-strand-devices`.
