# prompt-inverters-overshoot-relief

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** loads that stated a wait of 1.8 s relieved a feeder, beside prompt inverters that had no part in it. The feeder fell to 56% for 2.2 s. 0.5.1 does the same.

**Cause:** the share of the headroom that waits was of up and down together. So most of the relief seemed due at once, and more was asked.

**Fix:** waits have a direction, as in [up-and-down.md](../up-and-down.md). The feeder goes to 97% and no lower.

**Tests:** the case, and `loads_that_wait_get_their_time_beside_prompt_inverters`.
