# woken-aggregator-hides-stop

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** an aggregator was paused and then cut off, and an emergency stop succeeded on the other. When it woke, it answered `armed: true` without `settings_stale`, 9 times of 9.

**Cause:** without the coordinators' word it goes by the controllers' reports. It dated those by their arrival, and they had waited in its socket.

**Fix:** a node's report counts from [when it was made](../time-bounds.md).

**Cost:** a node whose reports take over 1.25 s to arrive is at times shown as unheard.

**Test:** the case of this name.
