# known-liars-reverse-activation

It was in no release.

**Found by** a tester of the first fix for [island-collapse-blinds-region](island-collapse-blinds-region.md). The grid was at 49.8 Hz, and 25 of 100 meters kept saying 50.09. The other 75 lost their uplinks, and the fleet went from +225 kW to -100 kW.

**Cause.** That fix gave dissenters within 100 mHz of 50 Hz their say back, on the wrong guess that they could start no activation worth the name. The droop begins at 20 mHz, and FCR-N is full at 100.
The tests with liars missed it, since those that leave liars alone start from a calm grid, or have them far off.

**Fix.** That change was undone: wrong power is worse than none.

**Test.** `audit/cases/power/known_liars_reverse_activation.py`.
