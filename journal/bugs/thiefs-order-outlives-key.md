# thiefs-order-outlives-key

**Found by** a review of the tests that had been loosened.

**Showed:** a device that took a key list without a thief's key went on with his last order, for up to 2 s. The test had been changed to demand that.

**Cause:** the device no longer noted which key had signed its order, so it could not tell a theft from the end of a changeover.

**Fix:** `CommandKeys` notes the last signer again, and the order ends with that key. `take` and `NewKeys::withdraws` have an enum where they had a `bool`, so firmware that passes one to the other builds unchanged.

**Tests:** `only_the_root_key_replaces_the_command_key_and_a_thiefs_fence_goes_with_his_key` as it was, and one in `examples/test_device.py`.
