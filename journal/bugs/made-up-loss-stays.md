# made-up-loss-stays

**Open in part.** The case `audit/cases/saved/made_up_loss_stays.py` shows what is left.

**Found by** a tester of the core, by reading.

**Showed:** in a test, the loss of a sealed file stayed although a supplement had all its readings.

**Cause:** the fingerprints of all the period's later files had to add up to the lost one's. A supplement of late readings, or an earlier salvage, spoiled the sum.

**Fix:** any of them may add up to it (`core/src/catalogue/damage.rs`).

**Test:** `a_supplement_of_late_readings_does_not_keep_a_loss_that_a_later_one_makes_up`.

**Left:** if one file has both lost readings and others, no sum proves anything, and the loss stays.
