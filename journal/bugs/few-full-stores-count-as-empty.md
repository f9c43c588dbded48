# few-full-stores-count-as-empty

Found by a tester of the fixes to power and delivery.

**Wrong answer.** 8 batteries of 3 kW hold 10 kWh each, and 32 hold 100 Wh. All report truly. That is 83 kWh, and the 8 alone carry the 12 kW of FCR-N that are sold for 400 minutes.
The API shows 4.9 kWh and 24.5 minutes, and the region starts to recharge. If the 32 are quite empty and offer nothing, it shows over 300 minutes.

Breaks products.md: endurance is how long the energy lasts at full activation of what is sold, and recharging starts at 30 minutes. It came with the fix of [one-store-hides-empty-fleet](one-store-hides-empty-fleet.md).

Cause: `Stores::usable_wh` in `core/src/belief.rs` caps each store by what a quarter of all power lasts, however little is sold. [The design](../belief.md#energy) names this as a cost.

**Fix:** the controller [caps the stores](../belief.md#energy), by the power that is sold.

**Test:** the case, and `a_few_full_stores_count_if_they_can_give_what_is_needed`.
