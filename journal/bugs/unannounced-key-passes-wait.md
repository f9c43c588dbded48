# unannounced-key-passes-wait

Found by a tester of the operator's tools. It remains of [old-key-holder-keeps-region](old-key-holder-keeps-region.md).

**Shows:** in a cluster's first `rotate command`, the relays miss step 1, here because they get SIGHUP in place of a restart. The controllers are then restarted for step 2, one at a time.
`status --wait` exits 0 after each, and none of 8 devices obeys.

**Promise:** keys rotate while the fleet stays under control, and a roll by `status --wait` keeps the reserve on the grid (`docs/operate/keys.md`, `upgrading.md`).

**Cause:** a relay has no key list before the first rotation, so it sends no `CommandKeys`, and `Signer::has_ended_at` takes silence for consent. Its `command_public_key` would tell.
Nor does `cannot_spare` ask whether an armed region's devices follow.

**Fix:** a relay without a list announces the key that it started with. The first controller with the new key is then named, and leaves its regions to the other.

**Test:** the case `unannounced-key-passes-wait`.
