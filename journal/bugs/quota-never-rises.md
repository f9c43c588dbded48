# quota-never-rises

**Found by** a review of the command path.

**Showed:** with 120 of 100,000 enrolled devices running, a region had no control.

**Cause:** a higher quota needed 16 members heard, and travels only in commands, which need an estimate.

**Fix:** a relay that hears under 200 votes a second of a region tells up to 1,024 further meters a rank within the nominal quota. Controllers are told the true rank. They take such votes
once their own quota has risen, which no longer needs a quorum, or if no others come for 270 ms. Existing firmware follows.

**Tests:** `a_region_with_few_running_meters_takes_the_votes_that_its_relays_invite`, `a_bounded_number_are_invited_and_only_while_members_are_few`. The case on a real cluster passes.

**Cost:** after a start, up to 1,024 more meters vote for each relay and region until they greet again. If devices vanish later, the rest are invited only at their next greeting, within 20 s.
