# false-ffr-holds

**Open.** Found by a tester of the products, in 0.5.0.

**Wrong power.** 24 of 40 meters read 49.5 Hz for one second, which fires FFR. The other 16 read 50 Hz throughout, and rightly give nothing.
Once the error is over, those 16 give 24 kW, for 34 s. 3 of 3 runs. known-issues.md lists this under Limits.

Breaks the same page: "A larger lie is ended by each device's own check of its meter, within 200 ms".

Cause: `ffr::follow` keeps the hold, and `Call::of` names the present frequency as the one answered. No device remembers that its own meter never fell.

**Test:** `audit/cases/power/false_ffr_holds.py`.
