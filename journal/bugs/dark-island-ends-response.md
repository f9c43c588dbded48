# dark-island-ends-response

**Open.** 0.5.0 has it too.

**Found by** a tester of the fix of [island-collapse-blinds-region](island-collapse-blinds-region.md).

**Showed:** the grid was at 49.45 Hz. A feeder with 60 of a region's 100 meters was an island at 49 Hz for 3 s, and went dark. The other 40 devices then had no command for as long as they were watched, though both frequencies call for full activation.
The same happened with the grid at 49.8 Hz and the island at 50 Hz.

**Promise:** without a schedule, the activation follows the droop, as long as 16 meters are heard.

**Cause:** the estimate starts again only if it is doubted, which takes meters that are under half as far from 50 Hz. Any other survivors stay dissenters, so there is no estimate.

**Test:** the case `dark-island-ends-response`.
