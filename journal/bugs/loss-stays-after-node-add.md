# A removed gateway that was added again with its disk didn't withdraw the loss of its log

**How it showed.** A tester of the gateways' fixes removed both holders with `--force`, and added them again. Every reading was there, and the loss stayed until one more restart.

**Cause.** The catalogue was told where a log's runs ended only if it had checked an earlier boot of that gateway.

**Fix.** It is told at the first check of every boot (`coordinator/src/history/gateways.rs`).

**Test.** `a_removed_gateway_that_is_added_again_with_its_log_withdraws_the_loss` in `coordinator/tests/machine/logs.rs`, which failed before.

**Afterwards,** some stored windows stayed `stale`, and exports failed, for about a minute more. That was most likely [horizon-edge-stale](horizon-edge-stale.md).
The tester's case failed at d131652, and passed in 3 runs of 3 at b3c6a76: the loss goes within 7 s, and the first export is whole.
