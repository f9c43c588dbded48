# takes-solar-for-battery

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Wrong answer.** Two solar inverters have no battery. One lists model 124 with a `ChaState` and `WChaMax` of 0. The other lists model 713 with no charge and no capacity.
Expected two `solar` devices that take a cap. The first was saved as `battery`, the second gave no readings, and neither was capped. 3 of 3 runs.
Both have all that the table under "How it steers" needs for solar.

Cause: `Inverter::connect` takes a charge of 0, or the mere presence of model 713 or 802, for a battery.

**Fix:** an inverter is a battery once it has shown a charge over 0, or a capacity or charging rate over 0 beside a charge or a battery's model. A model's presence proves nothing.

**Test:** `audit/cases/homes/takes_solar_for_battery.py`.
