# two-wrong-values-move-median

**Found by** a tester of devices and clients.

**Showed:** 24 of 41 meters read 50 Hz, and `median_hz` was 47. One feeder had 11 meters at 45 Hz, 6 at 47 and 4 sound ones.

**Cause:** all readings far above a part's median counted at their own median, so sound ones among them voted with the wrong ones.

**Fix:** the lowest bit of an outer group's median says whether any lie over 100 mHz beyond it. Its outer half then counts as infinitely far. No part can then put more readings on one side of a frequency than disagree with it, and merging keeps that.

**Test:** `nor_does_a_minority_with_several_values_however_it_is_cut_into_pieces`, with 20,000 random ways to cut and merge a majority of one, and the tester's case.

**Cost:** where no majority agrees, as in the window of a step, wrong meters in every feeder and a quarter of the feeders wholly wrong can now give their value. The summary can't tell that from a majority. An outer median can be 1 mHz off.

**Failed, on paper:** an outer group at its furthest reading lets one wrong meter in each feeder carry the window of a step. Always taking the outer half for infinitely far loses that window to whole feeders alone.

**Stored data:** in what earlier releases have written, that bit is a digit. A review of the fix (`upgrade-changes-final-medians`) saw `final` medians move by up to 150 mHz at the upgrade. History files now have version 5, and older ones are [merged as they were](upgrade-still-moves-final-medians.md).
