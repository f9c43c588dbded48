# Who is still there?

The estimator had several answers to that, and silence counted as a vote in two of them. So [feeders that tripped](bugs/tripped-feeders-end-control.md) outvoted the living.

## What it does now

- `Members::is_present` is the one answer for polls, counts and weights. The safety net still remembers for 60 s, since that guards against liars.
- A feeder is named a dissenter only by feeders that have agreed *since* it began to stray.
- A poll that misses many wakes the resting members at once, and resting excuses no silence after the last resting vote.
- While many are missing, the feeders that are left must weigh over 27.5% (`survivors.rs`). If they do, and each is far as a whole, the silent feeders are all excused.

## Figures

The controller's model, in ms from a step of 300 mHz to its command, the worse of two seeds. The outage comes 15 ms before the step. "Never" is not within 2.2 s.

| Region | Off | As feeders, before | Now | Scattered, before | Now |
|---|---|---|---|---|---|
| 2,500 on 5 feeders | 60% | Never | 56 | 56 | 56 |
| | 70% | Never | 78 | 81 | 81 |
| | 80% | Never | 1,030 | 645 | 645 |
| 10,000 on 200, resting | 60% | 58 | 58 | 55 | 55 |
| | 70% | Never | 178 | 107 | 106 |
| | 80% | Never | 995 | 2,095 | 715 |
| | 95% | Never | 1,015 | 1,725 | 837 |
| 25,000 on 25, resting | 60% | Never | 55 | 57 | 56 |
| | 70% | Never | 62 | 82 | 88 |
| | 80% | Never | 1,015 | 2,095 | 715 |
| | 95% | Never | 1,025 | 1,725 | 715 |

With the outage 0.5 s before the step, the longest is 570 ms. With 1 s it is 62 ms.

## What we got wrong

**The rule "one vote excuses one" does not hold a quarter of liars back.** With only the naming mended, the test of a quarter of liars beside a stall failed after 54 ms. It had passed *because of* the bug: the stalled feeder "agreed", so the liars were named.
The poll `Remaining` looks 42 ms back, where the votes of the next 3 ms have all arrived. Those count, and their missing neighbours don't, which is worth about 15 votes and 15 excuses. The proof was always 26 votes with none missing.
That is also the only reason why 70% off was ever answered in 60 ms: by the rule, 30 votes can't outweigh the 40 that stay unexcused.

| Option | Result |
|---|---|
| Close that gap, and test the share of movers against a quarter at five standard errors | By calculation, 30% needs about 1,900 votes, or 120 ms. The tests demand 65. Not built |
| Two excuses for each vote | A feeder of 31% whose members mostly lie would win every stall. Not built |
| Name the survivors for the time being, and withdraw that later | Named feeders leave no estimate, so commands would stop and the lease move. Not built |
| **Weigh the feeders that are left.** A weight is a count, so 25% and 30% differ at once | Built. All tests with liars pass unchanged |

Liars that are scattered over all feeders still gain by that gap, if exactly the honest devices stall. No link fails like that.

**A resting member that was merely heard must not count as present.** Liars are always heard, so after a controller's restart 49% of them moved the estimate. A resting member is present only by its turn.

## The wait for tripped feeders is 1 s, not 0.7

With 0.7 s for all, the table's 1,000 were 620 to 730. But `a_quarter_of_the_meters_waits_for_the_rest…` demands that a quarter of liars moves nothing while the other feeders stall for a whole second.
A trip of 75% with a step 20 ms later sends the very same votes for that second. No design can both pass that test and answer within 0.8 s. We kept the test. `LONGEST_STALL_US` is the one figure to change if a quicker answer is worth more.

At first the weight was held for a flat 1.1 s, to give a returning feeder time to be counted. The drill `giant-offline`, whose step comes 1.05 s after the outage, then took 126 ms. Now only a feeder that is heard again gets that time, and the step takes 70 ms.
