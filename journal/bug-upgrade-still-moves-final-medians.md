# upgrade-still-moves-final-medians

**Open. Found by** a tester of the latest fixes, in that of [two-wrong-values-move-median](bug-two-wrong-values-move-median.md).

**Showed:** the frequency swung by 300 mHz, and 9 of 42 meters were stuck. After the upgrade, some `final` windows had another `median_hz`. Nothing else changed, and only where no majority of meters agreed.

| Written by | Change |
|---|---|
| 0.3.0 | Half of the minutes, by up to 5 mHz. One second by 62 mHz, in 1 of 5 runs |
| d6a1ee5, which was not released | Most minutes, by up to 156 mHz |

**Cause,** from reading: minutes that are not stored yet are merged when they are read, and merging has changed (`core/src/frequency.rs`). An outer median that moves by 1 mHz can also cross the bound of agreement.

**Tried:** clearing the new bit in older files, which left this. Nothing more.

**Test:** none. It needs windows that an earlier build writes from such meters.
