# emptied-feeder-loses-limit

**Found by** a tester of control, in 0.5.0.

**Showed:** all 20 batteries of a feeder at its limit were revoked. It went to 300% for 2.5 s.

**Cause:** a feeder without enrolled devices had no bounds, though its tickets were still counted.

**Fix:** it keeps its bounds while any headroom is counted on it.

**Test:** `revoked_devices_keep_their_feeders_limit_while_they_follow`, in `crates/controller/tests/steering/inheriting.rs`.
