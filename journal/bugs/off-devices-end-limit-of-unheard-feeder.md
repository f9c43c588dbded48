# off-devices-end-limit-of-unheard-feeder

**Found by** a tester of devices and clients.

**Showed:** a limited feeder reached its relays and no gateway, beside one with 30 devices that were off. After 100 s it drew three times its limit.

**Cause:** bounds without loads lasted only while most of the whole region's unheard devices voted, and those that are off never do.

**Fix:** they also last while any of the feeder's own devices is counted voting (`expire` in `controller/src/steering/limit.rs`).

**Test:** `an_unheard_feeder_that_votes_keeps_its_limit_however_many_devices_are_off_elsewhere`.

**Left:** in a region of over 5,000 only a sample votes, and a feeder with under 8 members of it has no count of its own. It still goes by the region's share.
