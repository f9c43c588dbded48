# console-keeps-old-device-answer

Found by an outside test of 0.6.0.

**Showed:** a device still read "Follows commands: yes" 5 s after a disarming.

**Cause:** it was asked for once.

**Fix:** it is asked for every 2 s, until the next search or the session's end.

**Test:** `crates/aggregator/console/test/truth.test.js`.
