# replaced-devices-shrink-push-for-good

**Found by** a tester of the fix of [moved-devices-overload-new-feeder](moved-devices-overload-new-feeder.md), which caused it.

**Showed:** after one file had replaced a limited feeder's running devices, the feeder took 48% of its limit where it had room for 97%, for as long as the controller ran.

**Cause:** every new seat counted as a moved device's if another ended with it. Room was kept until more devices were heard than before, which a replacement never brings.

**Fix:** only a feeder's net gain of devices counts, and for at most 10 minutes.

**Test:** `no_room_is_kept_for_replacements_nor_for_good`, and the tester's case of a replacement.

**Later:** counting the net gain caused [move-into-vacated-seats-overloads-feeder](move-into-vacated-seats-overloads-feeder.md), whose fix replaced it.
