# one-store-hides-empty-fleet

Found by a tester of the clients, in 0.5.0.

**Wrong answer.** 19 batteries have 100 Wh left each. The 20th, of 3 kW, states its 1 kWh as 1,000,000. The region has sold 30 kW of FCR-N.
Expected, as in the control: an endurance of 6 minutes, `region_endurance_low`, and recharging. Got: 1,440 minutes, no alert and no recharging. 3 of 3 runs.

Breaks products.md: endurance is "how long that lasts at full activation of what is sold", and recharging starts at 30 minutes. The page calls it a mean, but here 95% of the power ends in 4 minutes.

Cause: `count` in `relay/src/census/register.rs` adds up the Wh. `endurance_min` in `core/src/products/capacity.rs` treats them as one store, though each device can give only its own power.

**Fix:** no store counts for [much longer](../belief.md#energy) than a quarter of the power lasts.

**Test:** the case, and `one_vast_store_adds_little_to_a_feeders_energy`.
