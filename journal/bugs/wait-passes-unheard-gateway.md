# wait-passes-unheard-gateway

**Fixed.** Found by [the outside check of 0.6](../checks-of-0.6-power.md), before the release.

**Showed:** a gateway came back from a restart with a public port that lets nothing out. `status --wait` passed in 2 of 4 tries, while three feeders got no acks. `cannot_spare` was empty for about 0.3 s.

**Cause:** the gateway had 2 s from its first reading, and then counted unless *all* its feeders had deserted it. Its feeders arrive one by one, and the newest had not yet had the time to.
The 2 s had no margin either: a desertion showed 1.9 to 2.2 s after the first reading.

| Option | Verdict |
|---|---|
| One deserted feeder condemns the gateway | One street behind a bad firewall would block every roll |
| Only a longer wait | Where many feeders move, one is always new |
| **A feeder vouches for a gateway only after 3 s with it** | Chosen. A gateway's step in a roll takes about 1 s longer |

**Tests:** `a_feeder_that_has_just_arrived_does_not_vouch_for_a_deserted_gateway`, and the case `wait-passes-unheard-gateway`. The case is a race without the fix.
