# pair-in-one-site-by-choice

**Showed:** two disks were full for 1.5 s, one after the other. All feeders then had both copies in one site, whose loss took 216 of 583 acked readings.

**Found by** a tester of the core promises.

**Cause:** a gateway that had ailed lately ranked behind one in the owner's site, and pairs in one site were split only by choice, 5% at a time. Sealing
preferred the gateways that had most of a period to another site.

**Fix:** a gateway that says that its disk works again ranks before the owner's site, and pairs in one site are split in one step. A gateway whose trouble has
come back gets the old, careful trial, or it would stop all acks again and again. A slow disk is not left for a copy in the same site unless it stalls. Sealers
are in two sites first, and a tenure in one site is sealed as soon as it can be.

**Tests:** three at the end of `machine/symptoms.rs`, and `time_that_a_pair_in_one_site_has_held_is_sealed_in_two`.

**Cost:** when the second of two sites returns, every feeder is copied at once, as after a site's loss.
