# partial-median-shown-as-whole

**Fixed. Found by** a tester of the clients and connectors, as a lead. A remainder of [quick-minority-moves-median](quick-minority-moves-median.md).

**Shown.** Nine of a region's 32 meters are slow, so its median is `median_partial`. `status`, the metrics and the report gave that frequency with no mark. By the code, so did the console's chart and its table of regions.

**Cause.** The mark had been added only to the API, the export, the station and one tile.

**Fix.** Each of those has it now.

**Test.** The case `quick-minority-moves-median`, which is wrong on the build before. The console has "a median of few meters is marked at full coverage".
