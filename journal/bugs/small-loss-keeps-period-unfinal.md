# small-loss-keeps-period-unfinal

**Found by** a reader of the manual, which listed it as a limit.

**Shows:** a loss of 600 ms keeps the rest of its ten minutes from becoming `final`. Of 13 later windows, none was `stale` and none became `final`.

**Cause:** any loss kept its period open, so that its readings would count if they turned up. That held even where the catalogue knew of nothing that could bring them.

**Fix:** such a loss keeps open only the periods that it covers whole (`closing.rs`). The others close, and their windows outside the loss become `final`, also within its own 10 s.

**Cost:** readings that turn up for such a closed period after all, as from an old snapshot of a disk, are `late`. Their loss was never withdrawn anyway.

**Left:** [lost-log-keeps-period-unfinal](lost-log-keeps-period-unfinal.md).

**Tests:** the case `small-loss-keeps-period-unfinal`, and `a_loss_holds_up_the_rest_of_its_period_only_if_a_log_may_withdraw_it`.
