# one-copy-shown-before-loss

**Open. Found by** the outside check, too late for a fix.

**Showed:** both gateways of a feeder came back from a power cut with torn logs, which had lost acked readings. `status` took the feeders out of `no_copy` 0.1 to 0.5 s before it named the loss, in 2 runs of 7.
If one gateway returns later, that lasts until it does. The feeders are in `one_copy` meanwhile, and the loss is then named rightly.

**Cause,** by reading: `Copies::no_copy` (`aggregator/src/copies.rs`) counts a holder whose log is unvouched as a copy. The loss is named only once the second log has been checked.

**Tried:** nothing. A feeder could stay in `no_copy` while its holder's log is torn and the witness has not been checked.

**Test:** `one_copy_shown_before_loss` in `audit/known/clusters.py`. A drill with both disks `torn` shows it as `false_health` in only a few runs.
