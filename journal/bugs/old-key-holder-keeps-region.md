# A controller with an ended command key kept its region

**Found by** a tester of the operator's tools.

**How it showed.** In step 2 of `rotate command`, one of two controllers got SIGHUP in place of a restart, as is enough for `rotate links`. Step 3 and every `status --wait` of its roll exited 0.
Then no device followed a command for the 22 s that were watched. The controller with the old key held the lease, and the one with the new key stood by.
`status` said `NOT FOLLOWING` and named no node, and `cannot_spare` was empty. The runbook sends the operator to the relays and the firmware.

**Promise.** keys.md: "You can replace keys while the fleet stays under control". upgrading.md: a roll "waits until the cluster can spare" each node.
The manual does ask for the restart, but no status or metric shows that one was missed, as they do for `links` and `devices`.

**Cause.** No controller reports its key, and nothing holds that against the relays' key list. `cannot_spare` in `aggregator/src/query/spare.rs` asks only whether a region has a controller.

**Wrong guesses.** It first looked as if the lease moved away in some runs because nobody followed. It had only gone back to `controller:0`, which had the new key there.

**Fix.** SIGHUP takes up the command key. For a controller that has got neither that nor a restart, relays tell the controllers which keys they hand out. One whose key a relay has withdrawn counts that relay as lost, so its regions go to a rival, and `cannot_spare` names it.

**Weighed.** Going by the newest list of any relay. Controllers can't check a list, so one stolen relay could then have stopped them all.

**Test:** the case `old-key-holder-keeps-region`.
