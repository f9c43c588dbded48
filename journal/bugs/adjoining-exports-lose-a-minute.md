# Adjoining exports lost the minute on their boundary

**Found by** a review of the answers, in 0.3.0.

**Shown.** With `--step 1min`, the minute that held `--to` had not ended for the first export, and began before the second.

**Cause.** The range knew no step.

**Fix.** Both ends are moved up to the step, the export waits for its last window to end, and it prints that range. This holds for `--to now` too, which timers use. A report doesn't wait: it ends with the last whole window, and says so in its title.

**Test.** `selection::tests` in the export. It uses the new call, so it was not run on the old code.

**Cost.** An export of minutes up to now waits up to 61 s.
