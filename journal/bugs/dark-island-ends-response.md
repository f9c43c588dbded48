# dark-island-ends-response

0.5.0 has it too.

**Found by** a tester of the fix of [island-collapse-blinds-region](island-collapse-blinds-region.md).

**Showed:** the grid was at 49.45 Hz. A feeder with 60 of a region's 100 meters was an island at 49 Hz for 3 s, and went dark. The other 40 devices then had no command for as long as they were watched, though both frequencies call for full activation.
The same happened with the grid at 49.8 Hz and the island at 50 Hz.

**Promise:** without a schedule, the activation follows the droop, as long as 16 meters are heard.

**Cause:** the estimate starts again only if it is doubted, which takes meters that are under half as far from 50 Hz. Any other survivors stay dissenters, so there is no estimate.

**Fix:** [that of the collapse](island-collapse-blinds-region.md). It ends the first sighting, since 49.45 Hz lies on the way back from 49 Hz.
The second stays: 40% of meters that say 49.8 Hz against a silent majority must start nothing, and that entry has the proof.

**Tests:** `dissenters_that_are_left_take_the_estimate_back_towards_50_hz`, and the case `dark-island-ends-response`.
