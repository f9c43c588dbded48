# outage-at-rest-interrupts-commands

**Found by** `audit/scenarios/members-one-feeder-left.toml`, in which a controller lost its lease for no cause, with 455 ms without commands.

**Showed:** 400 of 30,000 meters are left while most members rest. In one replay of six the holder had no estimate for 30 ms, 1.5 s after the outage began. The first run's record was not kept.

**Cause:** for 1.9 s after the last resting vote, only members that were bound to vote counted as heard. Those were about 20 of the 66 that ran, and by chance fell under the quorum of 16.
Without an estimate there was no command, so resting members might not even be woken.

**Fix:** the quorum goes by all members that vote. Until the woken ones have had time to, those that never rest stand for them. Polls still judge by the bound votes alone.

**Wrong guess:** that the standby outdid the holder because it pads none of its probes. It was the holder that was blind.

**Cost:** for up to 1.9 s after an outage, an estimate can be kept up by as few as four members. The silent ones count against any move in that time.

**Test:** `an_outage_that_leaves_enough_members_interrupts_nothing_while_they_rest`. Without the fix, 21 of its 30 regions lost their estimate.
