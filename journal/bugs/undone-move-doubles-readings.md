# undone-move-doubles-readings

**Found by** a tester of the operator's tools, in 0.5.0. **Open.**

**Showed:** ten devices were moved after a backup, and their last acks were lost as the servers stopped. After the restore, an export had 100 readings twice, once on each feeder.
Those windows are `stale`, and the export needs `--allow-missing`.

**Cause:** the restored roster sends the devices back to their old seats, where they resend what is unacked. A ledger knows only its own feeder.

**Not tried yet.** The old feeder's owner would have to hold back readings of the undone time until the memos are in, and then refuse them on a `reseated` feeder. Gateways know nothing of either, so that takes a new message.
It would also refuse the true backlog of that feeder's other devices, unless the memo names the seats that were left.

**Test:** the case `undone-move-doubles-readings`.
