# limit-winds-up-while-disarmed

**Found by** a tester of devices and clients.

**Showed:** a feeder at 125% of its limit in a disarmed region fed in 142% of it when the region was armed.

**Cause:** the excess of a lasting overload doubled though no order named a class.

**Fix:** an overload counts as answered only from the first such order on.

**Test:** `an_overload_during_a_stop_gets_no_more_relief_than_it_needs`.
