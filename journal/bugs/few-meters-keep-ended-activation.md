# few-meters-keep-ended-activation

**Found by** a void drill with 400,000 devices, whose simulator fell over 0.5 s behind just as the grid returned to 50 Hz. All three regions went on commanding the old activation for 1.1 s, which the judge counted as 7 false activations.

**Traced:** the record showed right samples and right clocks, which refuted the first guess, that late welcomes had set devices' clocks ahead. A controller checks each vote's age itself, so a trickle of fresh votes must have kept its estimate alive.
The estimator's model then showed it. With 25,000 meters, of which a share goes off 10 ms before the return, the old estimate lasted:

| Off | 90% | 97% | 98% to 99.6% | 99.8% and 99.9% | 100% |
|---|---|---|---|---|---|
| ms, three seeds | 169 to 264 | 264 to 1,719 | 1,649 to 1,679 | 264 to 1,674 | 258 |

The drill's votes are not on record, so nothing proves that this was its cause.

**Cause:** while members rest, only those that never do are polled on whether an activation has lost its cause, and a proof takes 25. But three of them stand for a quorum. In between, the estimate counted as fresh and could not be doubted until the rest had ended.

**Fix:** while so few are polled, an activation is doubted once three quarters of all who still vote deny it (`Estimator::few_deny`). There is then no command. Liars who are left alone could already end an activation, and still can't start one.

**The price,** which a second reader pointed out: honest members that rest are mostly silent, and liars are not. By arithmetic, 45% of liars are then 71% of those who vote. So where fewer than 32 members that never rest are left, they can by chance end a true activation.

**Test:** `however_few_meters_are_left_they_keep_no_activation_that_has_lost_its_cause` allows 300 ms.
