# readded-gateway-file-counts-nowhere

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** two gateways were removed by force after a restore, and added again with a file that they had sealed after the backup. `final` windows counted 460 of 552 acked readings.

**Cause:** that of [returned-log-counts-nowhere](returned-log-counts-nowhere.md): the loss was withdrawn one entry before the file was listed.

**Fix:** the same.

**Test:** `a_file_that_comes_back_with_a_lost_log_counts`.

**Cost:** none further.
