# moved-refusals-never-shown

**Found by** a tester of devices and clients.

**Showed:** a device was moved, and went on sending under its old seat. Each reading was answered `moved`, but `/v1/devices/{id}` said `silent`, with no refusal.

**Cause:** a gateway notes a refusal on the seat that the frame names, and the aggregator asked only about the newest seat.

**Fix:** it asks about the newest 16, and takes the latest of each field (`aggregator/src/http/devices.rs`).

**Test:** the end of `a_device_says_whether_it_is_reporting_silent_refused_or_revoked`, and the tester's case.

**Cost:** if the gateway of a former seat doesn't answer, the reply takes 3 s, and is 503 unless the device is reporting.
