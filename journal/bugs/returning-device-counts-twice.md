# returning-device-counts-twice

It was a cost of the fix of [lost-loads-forget-offline-load](lost-loads-forget-offline-load.md).

**Showed:** no loads reach any controller, and devices come back that were offline. A push then held their feeder at 74% of its limit, for up to ten minutes. Nothing was overloaded or curtailed.

**Cause:** returns are sums. They were the same if 300 other devices had started, while the offline ones still drew. The push that fills the first feeder takes the second to 119%.

**Fix:** a relay knows which seats had a claim before. Returns now have a running total of the demand that has come back within ten minutes, and a push leaves no room for that.
It counts only in the round in which seats are added, so a change of the register that is used frees nothing by itself.

**Cost:** `Claims` has a new field at its end. Release 0.5.0 ignores it, and its returns read as 0 there. A relay that has restarted since a device left takes it for a new one, as before.

**Tests:** `one_that_returns_meanwhile_does` and `a_device_that_is_back_within_ten_minutes_is_told_from_a_new_one`. Both were seen to fail without the fix.
