# slow-meters-late

**Open.** One change shortens the worst cases. Three more failed.

**Found by** random scenarios, of which 13 in 200 were late for it.

**Showed:** with 40% of meters that average or hold, a step takes 100 to 140 ms. With 45% that stay at the old frequency, it may never be followed.

**Cause:** such meters count against a step (`estimator/rule.rs`), since they look just like honest ones beside a minority of liars.

**Why no poll of all members ends it:** telling 60% of movers from 49.9% of liars gains 0.02 nats a vote. The rule's odds need 12.5, so any test with those odds takes about 620 votes in the mean, as this one does. A large region
gives them in 25 ms, after the 35 ms of its slowest links. The way down takes 40 more. With 55% of movers it is 2,500 votes, which take 100 ms. Only worse odds, or more members and so more load on the relays, would be quicker.

Milliseconds until the command, as median / worst of 40, with 40% of meters that average over 200 ms:

| Attempt | 2,500 meters | 25,000 | Outcome |
|---|---|---|---|
| None | 71 / 121 | 59 / 89 | |
| The poll of all goes back 2,000 votes, and not 1,000 | 71 / 113 | 59 / 89 | **Kept.** Among 330,000 meters the worst falls from 98 to 83. Liars moved no region more often |
| Slow links count three times over a third of the span, so that they needn't be waited for | 72 / 125 | 61 / 102 | No gain |
| Members that followed the last move late abstain, as frozen ones do. From the second event on | 22 / 107 | 19 / 94 | Liars with 45%, all of a quick make, then moved a region in 3 and 1 runs of 40, against 0. The first event stays late |

**That bound assumes that nothing is known of a member.** One that holds its value shows it by repeats. If the others are 55% of all, proving that 91% of *them* have moved proves a majority, with the same odds, in about 200 votes.
A prototype of that poll took the test's ten steps from 69 to 118 ms to at most 65, with eight on time. It was not kept, and not tried against liars. It must wait for the slowest links, and so still misses the 60 ms.
Meters that average never repeat a value, nor do resting members, so it would help only holding meters in regions of under 5,000. The protocol already tells those not to vote.

**Spans by sample time** were worked out, and not built. That poll of the lively members needs about 140 unanimous votes, which are 14 ms of samples, and the slowest links' 40 ms: about 55 in all, so it might just pass the test.
It would still do nothing for meters that average, which look lively, so the issue would stay open with one more poll that liars could try.

**Cost:** the poll of all is up to twice as much work while votes are not calm.

**Tests:** `known_slow_meters_late`. With 49% of meters that update once a second, a step is still commanded within 250 ms: `a_step_is_followed_in_a_quarter_of_a_second_with_nearly_half_of_the_meters_slow`.
