# outsized-park-waits-for-its-hello

It remained of [lost-report-hides-outsized-park](lost-report-hides-outsized-park.md), and was found by reading.

**Showed:** an outsized device's power counts only once its report or its hello has come. If the report is lost, the hello can take 3.2 s, so the overload can last about 4 s, as with 0.5.0.

**Cause:** until then, its reading looks just like [a false one](one-reading-overloads-feeder.md).

**Fix:** a device whose baseline is over 100 kW greets within two windows when its headroom changes. Below that, every gateway believes its readings. It also helps where the report is not lost, but waits out its 5 s.

**Cost:** it needs new firmware, and a changed headroom, as a park has when its feed-in rises. Such a device greets at most every 1.6 s, beyond its spare greetings.

**Tests:** `a_device_that_outgrows_any_home_tells_its_relays_at_once`, which was seen to fail without the fix. The case `lost-report-hides-outsized-park` now allows 2 s instead of 6.
