# restore-in-roll-frees-seat

**Fixed. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md).

**Showed:** in a roll from 0.5.1, the first gateway is upgraded and then goes down. The other two ack a new device. After a restore with every disk, `status` said that no enrolment was undone,
and an unforced enrolment took the device's seat. An export with `--allow-missing` gave 71 of its readings to a device that had never run.

**Cause:** the recovery rests on "two gateways had the roster of each acked reading". Gateways of 0.5 save none, and the recovery doubted its result only if *no* disk had a roster.
The upgraded gateway's outdated roster therefore passed for whole. An archived roster, which can be five minutes old, did the same beside folders of 0.5.

**Fix:** if a gateway has readings and no roster, and another has offered none either, the finding is `NoRoster`, whichever offer is taken. That also covers two damaged files `roster`.

**Price:** a restore in the middle of a roll leaves the undone time `stale` for good, even if the upgraded gateway had the newest roster. Nothing shows that it had.

**Tests:** the case of this name, and `no_offer_vouches_for_the_readings_of_a_pair_that_has_saved_no_roster`.
