# deadline-before-signature

**Found by** a review of control, in 0.3.0.

**Showed:** by reading, and then in the test below. `Device::receive` took the time from its caller, checked up to two Ed25519
signatures, and dated the command with that old time. A microcontroller needs tens of milliseconds for them, and a successor
may hold the lease under one millisecond after `accept`. `examples/device.py` did the same.

**Fix:** `Host::now` is read after `is_signed`, and dates the command and its hold. The Python device takes a `clock` for the same.

**Tests:** `a_command_that_expires_while_its_signature_is_checked_is_not_applied`, and
`test_a_command_is_dated_after_its_signature_is_checked`.

**Cost:** firmware on `nordlicht-device` must implement `Host::now`. A default could only return the old time, so there is none.
Firmware that is already flashed keeps the fault. The servers could cover it only by shortening `accept` for every device,
which would lose commands on slow links.
