# stray-notice-frees-all

Found by an outside test of 0.6.0.

**Showed:** while no relay answered, one notice `0x71` with a made-up id had a concentrator let all its devices go direct. About 283 of 300 were told to wait in each round before it, and none in the 16 s after.

**Cause:** the notice's id was ignored, and its effect lasted until a relay answered.

**Fix:** the notice must name one of the last 64 devices that were let go, and its effect ends 6.8 s after the last notice. Its counter can't be checked, since it is that of a direct hello.

**Left:** a concentrator has no keys, so a sender that greets until it is let go, or guesses an id that was, is still believed for as long as it keeps sending. Asking for several notices would not stop that sender.

**Test:** `audit/cases/guards/stray_notice_frees_all.py`.
