# limit-counts-heads-not-watts

**Found by** a review of the fixes. It came with that of [limit-counts-on-relief-that-is-not-given](limit-counts-on-relief-that-is-not-given.md), and was never released.

**Showed:** when 39 devices without headroom lost their commands, the one battery's relief was released. When a battery with 84% of the headroom lost them, its return left the feeder curtailed for 18 s.

**Cause:** the share of the devices that hold a command was taken for that of the headroom.

**Fix:** reports give the share in watts. While loads show a change that no report has yet, it is whatever changes the demand least (`steering/reach.rs`).

A feeder also counted as deaf whenever under a tenth obeyed, though those could have held it. Now it does only if they can't.

**Tests:** `they_count_by_their_headroom_and_not_by_their_number`, `a_few_that_can_hold_the_feeder_do`.
