# one-feeder-cut-from-owner-never-moves

**Found by** a tester of the clients.

**Showed:** one feeder's network lost its route to the owner, and reached the copy. The feeder stayed, and its readings expired unacked.

**Cause:** devices' joins at other gateways were a verdict only on a whole gateway, and needed half of its feeders.

**Fix:** owner and copy swap for one feeder if its copy has heard a join for every 20 accepted readings for 8 s, while the owner is calm and at most a third of all feeders do so
(`watch/feeders.rs`). It doesn't go back by choice for 10 minutes.

**Test:** `one_feeder_that_is_cut_off_from_its_owner_goes_to_its_copy_and_stays_there`.

**Left:** a feeder has one owner. So a small share of its devices that is cut off doesn't move it, and if its devices reach different gateways, it goes to and fro.
