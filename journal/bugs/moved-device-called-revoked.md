# moved-device-called-revoked

**Fixed. Found by** a tester of the fixes of answers. 0.5.0 has it too.

**Shows:** for about 100 ms of each move, `/v1/devices/{id}` calls a running device `revoked`, and gives it an `enrolled_until`. No fault is needed.

**Promise:** the API's description: `enrolled_until` is null unless the device has been revoked.

**Cause:** `Api::seats_of` in `crates/aggregator/src/http/roster.rs` asks a coordinator, and drops the seats that the aggregator's own roster lacks so far. The former seat keeps its end.
`device` in `http/devices.rs` takes any end for a revocation, though that term says `moved`.

**Fix:** only a term that is revoked gives that state. For that moment the answer names the former feeder, where the device still counts.

**Test:** the case of this name, which is wrong on the build before.
