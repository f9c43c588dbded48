# revoked-device-shown-following

**Fixed. Found by** a tester of the console.

**Shows:** `/v1/devices/{id}` and the console said that a device follows commands 114 s after its revocation, and 24 s after it had fallen silent.

**Cause,** by reading: the flag is that of the last reading, which the gateway keeps for `SILENT_MS` (`live/latest.rs`).

**Fix:** `following` is null unless the device's state is `reporting`. The console's panel says when it asked, and only the newest look-up fills it.

**Test:** the case `revoked-device-shown-following`.
