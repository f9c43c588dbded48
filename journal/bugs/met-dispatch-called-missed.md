# met-dispatch-called-missed

Found by a tester of the agent, in 0.5.0.

**Wrong answer.** The same region, but the two batteries have 10 kW each, and follow. The dispatch is 40 kW.
The devices gave it within 1%. In 20 of 20 looks, the API said `dispatch_missed`. With quick meters it doesn't. 3 of 3 runs.

It breaks docs/known-issues.md: such a dispatch "is not marked as missed".

Cause: `strays` excuses at most 10% of the watts while 90% of the devices are heard. Here 9% of the devices have 25% of the watts.

**Test:** `audit/cases/answers/met_dispatch_called_missed.py`.

**Fix:** [One verdict](../delivery.md), which goes by the watts that a window lacks, however few devices have them.
