# made-up-loss-stays

**Found by** a tester of the core, by reading.

**Showed:** in a test, the loss of a sealed file stayed although a supplement had all its readings.

**Cause:** the fingerprints of all the period's later files had to add up to the lost one's. A supplement of late readings, or an earlier salvage, spoiled the sum.

**Fix:** any of them may add up to it (`core/src/catalogue/damage.rs`).

**Test:** `a_supplement_of_late_readings_does_not_keep_a_loss_that_a_later_one_makes_up`.

## A file with both lost readings and others

**Showed:** a removed gateway came back with every acked reading of a lost file, and one commit that was never acked. The loss was still called sure.

**Fix:** a lost file is a sure loss only while the later files of its period have fewer readings than it had. Otherwise it is `possible` (`Catalogue::is_sure`).

**Left:** [returned-readings-stay-marked](returned-readings-stay-marked.md).

**Tests:** the case `made-up-loss-stays`, and `a_lost_file_is_a_sure_loss_only_while_later_files_have_too_few_readings`.
