# revoked-device-shown-following

**Open. Found by** a tester of the console.

**Shows:** `/v1/devices/{id}` and the console said that a device follows commands 114 s after its revocation, and 24 s after it had fallen silent.

**Cause,** by reading: the flag is that of the last reading, which the gateway keeps for `SILENT_MS` (`live/latest.rs`).

**Test:** the case `revoked-device-shown-following`.

**Not tested:** the console's panel keeps an old answer without a time, and a slow look-up overwrites a newer one.
