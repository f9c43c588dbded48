# restore-on-older-archive-hides-loss

**Found by** a tester of the operator's tools.

**Showed:** a restore found an earlier state of the archive, as in a replica that lags. Pages lacked the files that had gone there since, and nothing was `stale` or named as lost.

**Cause:** only an archive without any manifest or file was doubted. The gateways' memos said that there was an archive, and not how far it had got.

**Fix:** a memo names the newest files that only the archive has. If the audit doesn't bring one back, the time from the archive's last period up to that file is a loss, until the file turns up (`coordinator/src/history/missing.rs`).

**Test:** `what_an_archive_lacks_of_the_undone_time_is_a_loss_until_it_is_back`, and the tester's case.

**Cost:** gateways save a new memo whenever files have left them. The loss takes in the last period that the archive has, since it may lack part of that.

**Left:** the memo can be a second behind. The loss is withdrawn with the newest file, so copy objects back oldest first.
