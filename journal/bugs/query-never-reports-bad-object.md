# query-never-reports-bad-object

**Showed:** a tester of the operator's tools deleted one archived object and damaged another. Pages answered 503 for over 90 s, and `status` showed no loss.

**Cause:** nothing passed a failed scan on to the archive's upkeep, although both ends of that existed.

**Fix:** queries and recounts do (`Gauges::on_failed_scan`). The case now has the loss named within 10 s.

**Test:** the one in `history/archived.rs`, for recounts. Queries have only the tester's case.
