# backups-roster-misleads-moved-device

**Fixed. Found by** the case `restore-strands-moved-devices`, which failed in 1 run of 6.

**Showed:** a device was moved after a backup. After the restore its readings were acked on the right seat, but for over 20 s it took its former feeder for its own, and so that feeder's bounds.

**Cause:** relays serve the backup's roster until the recovery ends, and one welcomed the device to its former feeder. No gateway corrects a device that sends from its right seat, and its next turn to greet was up to 40 s off.

**Fix:** when a relay's roster changes during a restore, it prompts moved devices to greet, as it does revoked ones.

**Wrong guess:** that a longer wait for the gateways would show it more surely. After 10 s without a verdict the device takes the former seat too, and a gateway then leads it back.

**Test:** the timed case of this name, which was wrong in 3 runs of 3 without the fix.
