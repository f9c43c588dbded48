# ignores-power-settings

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Wrong answer.** Model 702 has ratings of 5000 W. Its settings `WDisChaRteMax` and `WChaRteMax` are 2000 and 1500 W, and the battery keeps to them.
The reserve was 5000 W each way. Full activation gave 2000 and 1500 W. 3 of 3 runs.

It breaks docs/concepts/power.md: "What full activation would give".

Cause: `CHARGING_W` and `DISCHARGING_W` in sunspec/points.rs lack the settings, at offsets 32 and 33. `MOST_W` does put its setting first.

**Fix:** the owner's two settings bound the ratings, down to 0. The same mistake was in the reserve: `MinRsvPct` and `SoCRsvMin` now raise `reserve_percent`.

**Test:** `audit/cases/homes/ignores_power_settings.py`.
