# readded-gateway-file-stays-unlisted

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** as in [readded-gateway-file-counts-nowhere](readded-gateway-file-counts-nowhere.md), but the others had cut that time with other bounds. The loss was withdrawn, and the file was never listed.
A plain removal of the two then took 104 acked readings.

**Cause:** all files of a period have the same bounds, and the check passed over any other without a trace.

**Fix:** such a [misfit](../misfits.md) counts as a part of its gateway's log until supplements have its readings.

**Test:** `a_file_with_other_bounds_is_sealed_anew_and_only_then_deleted`, `such_a_file_is_a_loss_if_it_goes_before_that` and
`a_supplement_has_what_the_log_and_a_misfit_have_of_its_period_beyond_the_listed_files`.

**Cost:** a gateway of 0.5.0 that has a misfit seals nothing until it is upgraded.
