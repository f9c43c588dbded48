# old-firmware-alert-never-ends

**Found by** a tester of devices and clients.

**Showed:** `nordlicht_devices_with_old_firmware` counted revoked, moved and dead devices until the relay restarted, so `OldFirmware` never ended.

**Cause:** only a hello on the same seat took a device out of the count.

**Fix:** seats are counted by the period of 50 s in which they last greeted, and only the last two periods count.

**Test:** `old_firmware_is_welcomed_and_counted_until_it_is_replaced_or_has_gone`.
