# minority-moves-region

**Found by** a review of the command path. The estimator's model showed the further cases.

**Showed:** liars with 40% that sent early moved a large region in 19 runs of 400, and with 49% in every run.

**Cause:** the first poll asked only the quicker half of each feeder's members, and a liar chooses its own delay.

**Fix:** that poll asks all members. The quick half serves only the poll without missing votes, which is taken once a fifth are missing. Three smaller leaks were closed beside it:

| Leak | Change |
|---|---|
| A vote was missing only 1 ms after it was due. In a short stall, liars on quick links had that millisecond to themselves | Such votes count against as far as the missing ones show a stall |
| A span that lacks members was held against its length, but with the margin of a full one | Its margin grows with what it lacks, and it has half the slack, except in polls without frozen members |
| In a small region, liars drew the estimate 10 mHz aside. Quiet honest meters then looked frozen, and the liars won | There, a poll without such meters moves the estimate by 20 mHz at most |

Runs with a false activation, in the model:

| Liars | Meters | Before | After |
|---|---|---|---|
| 40%, sending early | 330,000 | 3 of 40 | 0 |
| 49%, sending early | 300 / 2,500 / 330,000 | 34 / 40 / 40 of 40 | 0 |
| 49%, after a stall of 30 ms | 330,000 | 0 of 40, and 2 with the first change alone | 0 of 200 |
| 49% at 49.7 Hz, among noisy and quiet makes | 100 | 10 of 40 | 0 |
| 49.9%, while all other feeders stall for 40 ms in every 190 | 25,000 / 330,000 | 1 / 39 of 200 | 1 / 3 of 200 |

**Tests:** `liars_gain_nothing_by_sending_early`, `nor_do_they_while_the_slowest_links_hide_a_short_stall`, `liars_that_nudge_a_small_region_do_not_silence_its_quiet_meters`.

**Cost:** about 8 ms on every edge of a large region. On 32 idle cores, three alternating runs each, loop p99 went from 51.0-51.6 ms to 58.7-59.3 in `steady`, and from 56.6-58.7 to 64.7-66.8 in `storm`.
Six bounds in the estimator's tests rose by 9 to 13 ms. Nothing cheaper exists: after 8 ms only fibre has been heard, which is 55% of the meters, and 49% could be nearly all of those.

**Tried and dropped:** counting every vote as missing as soon as it is due. It closed the stall's leak too, and made 45% of frozen meters cost over 100 ms.

**Left:** the last row, small regions, and liars just outside the deadband. [control.md](../../docs/internals/control.md#limits) has the odds. No rule can end them: under 100 ms, a controller has heard fewer than half of the meters,
and those may all be liars. Each device's own check ends a response that is over 100 mHz wrong with its next sample.

Liars that stay near the honest meters need no luck, and pass that check. With 49% of them, the median of all votes is the highest honest vote. A fleet of honest meters with wider errors gives the same votes, so no rule can refuse them.
In the model, among 50 to 300 meters with a bias of up to 10 mHz, they started at most a fifth of the activation: `liars_that_move_a_small_region_for_long_start_at_most_a_fifth_of_the_activation`.

**The proof was checked** against the model, by share and size. It holds, and it reaches further than "a small region": liars 20 mHz above honest meters with a bias of 10 mHz moved a region of 2,500 in 20 runs of 20 at 45%, and in none
at 40%. More meters sharpen that edge and don't move it, since the cause is the median and not chance. A quarter moved no region of 50 or more, and liars that are far off moved none at 45%. [control.md](../../docs/internals/control.md#limits) states those two shares as the
assumption, and `a_quarter_of_liars_moves_nothing_even_just_outside_the_deadband` gates on the first.
