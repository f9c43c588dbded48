# resting-members-slow-steps

**Open. Found by** a review of the tests that had been loosened.

**Shows:** while most of a large region's members [rest](../resting-members.md), four hard cases take longer to a command than their tests once allowed. Slowest of each, in ms:

| Case | The old limit | Resting | With the attempt |
|---|---|---|---|
| A step just as 70% of the meters go off | 55 | 57 | 56 |
| A step with clocks that drift by 2,000 ppm | 22 | 32 | 27 |
| A ramp on five makes, a third of them frozen | 65 | 75 | 75 |
| A step with 45% of coarse meters just frozen | 33 | 39 | 40 |

The way down takes 40 more, so only the ramp is late. The same cases meet the old limits while nobody rests.

**Cause:** a resting member is heard every 1.6 s. So its delay is known less well, and it takes eight times as long to be seen frozen.

**Tried and undone:** a resting member's delay follows in steps eight times as large, and the schedule is rebuilt every 0.5 s. That met none of the limits, and two other seeds of the last row went from about 20 ms to over 30.

Three more attempts failed:

| Attempt | Outcome |
|---|---|
| Wake all when the votes lean by 1 mHz, not 2 | The ramp takes 61 ms. But noisy meters then hardly rest: 22,000 votes a second, against 10,000 to 15,000 on a drifting grid. The other rows stay |
| Poll as if none rested 270 ms after the last resting vote, not 1.9 s | No gain, and the last row takes up to 144 ms |
| Each vote of a resting member moves its delay by three quarters of the error | Drifting clocks take 30 ms, and the last row 49 |

Rest is not all of the ramp's lateness. Over ten seeds it takes 56 to 108 ms with resting members, and 50 to 81 without.

**Not done:** ending the rest would meet them all. It takes 3.5 times the votes, which `a_healthy_region_sends_under_a_third_of_the_votes_and_a_troubled_one_all` forbids, and relays and their links are sized by.

**Test:** `known_resting_members_slow_steps` has the old limits.
