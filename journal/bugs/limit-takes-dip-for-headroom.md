# limit-takes-dip-for-headroom

**Found by** a review of the fixes. It came with that of [limit-counts-on-relief-that-is-not-given](limit-counts-on-relief-that-is-not-given.md), and was never released.

**Showed:** a demand of twice the limit dipped for 2 s. After its return the feeder stayed overloaded for 5 s.

**Cause:** the dip passed for headroom that had come back, and that stood for 6 s.

**Fix:** a load 5% over the limit ends it.

**Test:** `a_dip_of_the_demand_is_no_headroom_once_it_is_over`.
