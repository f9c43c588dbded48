# slow-cars-swing-feeder

**Found by** trying other forms of [chargers-swing-at-limit](chargers-swing-at-limit.md), after its fix.

**Shown.** With cars that follow after 4.5 s, the feeder swung between 55% and 134% of its limit.

**Cause.** A device was believed to give at most 1.5 times what it had been told in the last 2.5 s. Cars that still followed an older, deeper order seemed to have wrong baselines, so the demand was taken for less than it was, and the relief ended.

**Fix.** Where devices state the longest wait, that bound goes by the last 15 s. The feeder stays at 97 to 98%.

**Test.** The case of this name.

**Cost.** On such a feeder, a baseline that is truly wrong is believed for up to 15 s after a deeper order, which errs towards more relief. The controller keeps 18 s of activations, where it kept 8.
