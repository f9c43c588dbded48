# busy-gateway-keeps-unacked-feeders

**Found by** an outside test of 0.6.0.

**Shows:** a firewall drops all that one gateway sends to devices. Its load in calm was 0.4. It kept 22 to 36 of its 40 feeders for the 60 s watched, and was given feeders back. A fifth of the fleet got no acks, beside two gateways at 25%.

**Cause:** a gateway counted as mute only while it was under 60% busy, since congestion loses acks too. But the devices' retries and joins raised it to 57 to 100%, so the fault excused itself.
Deafness, a slow disk and an unreachable aggregator had the same endless excuse. So had a cut between two gateways while either had a backlog.

**Fix:** the judgement lists a gateway's symptoms, each with whether congestion may be the cause. Any such excuse ends after 15 s, and a relapse has none. A gateway with a symptom gets no feeders by choice.
The excuse lasts for 120 s where the remedy could make things worse: if the gateway is saturated and most others are full, and between two gateways.

**Cost:** a gateway that is alone in being flooded loses all of its feeders after about 20 s, if relief has not ended its devices' desertion by then and the others have room.
A mute gateway is still tried again after 5, 10, 20 s and so on, and the devices of those trials wait for about 5 s.

**Tests:** the case, and in `crates/coordinator/tests/machine/symptoms.rs`, `congestion_excuses_a_mute_gateway_only_for_a_while_and_not_again` and `gateways_that_are_cut_off_from_each_other_are_parted_even_if_their_backlogs_never_end`.
