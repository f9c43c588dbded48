# torn-scale-factor

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Wrong answer.** A solar inverter of 5000 W feeds in 3260 to 3290 W. It changes `W` 250 ms before `W_SF`. The agent reads both in one request, so the fault starts in the inverter.
5 of 30 saved readings were -32600 W, and others -329 W. 20 measurements gave 30 readings. 3 of 3 runs.

It breaks "Each reading is a new measurement". The script asks only that nothing over twice the rating is saved.

Cause: `Inverter::poll` trusts a poll in which the scale factor or its value alone has jumped, and `Sample::values` never compares the power with the rating.

**Fix:** a power of over twice the nameplate is left out, and logged. The tenth is plausible, so `sunspec/metering.rs` notes an inverter that has changed its factor alone, and then leaves out a poll in which only the digits have shifted.

**Wrong guess:** holding back every tenfold step. A step from 400 to 4,000 W would then leave a gap, and the meter would count as slower for a minute.

**Left:** the first tear of a connection is saved if it is downwards.

**Test:** `audit/cases/homes/torn_scale_factor.py`.
