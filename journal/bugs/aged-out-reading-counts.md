# aged-out-reading-counts

**Open. Found by** the work on [refused-reading-counts](refused-reading-counts.md), whose fix leaves it.

**Shows,** by reading: an owner saves a reading and dies before the ack. The device reaches the next owner only after 10 minutes, and is refused for the reading's age. Once the first owner is back, the reading counts.

**Cause:** the next owner can't see the absent log, and a returning log is merged whole.

**Weighed:** keeping both, as for a taken slot, fails since that time is being sealed. Giving no verdict blocks the device's later readings behind it. Recording each refusal for the supplement to leave out was not tried.

**Test:** none. It needs a device that is offline for 10 minutes.
