# moved-device-pushes-uncounted

**Open in part. Found by** a reader of the manual.

**Showed:** a relay ended a moved device's claim on its old feeder when it welcomed it to the new one. If the welcome was lost, the device went on following the old feeder's orders, and was not counted there for as long as welcomes stayed away.
That breaks the [census' invariant](../../docs/internals/census.md).

**Fix:** the register keeps the old claim, and counts it again while the device's hellos say that neither relay has answered. No message has changed.

**Left:** the time from the first hello to the next that arrives, which is usually a window. A dispatch can be too high by that device's part for as long.

**Why:** a relay sees the same whether or not its last welcome has arrived. To count the device until it says so would need a hello to the old relays after the move, which firmware of 0.5.0 doesn't send, and a hello has no bit left to tell new firmware from that.
Every moved device would then count twice until its ticket ended, which [cut a dispatch to 68% for 5 s](../feed-forward.md#on-real-processes).

**Tests:** `a_moved_device_counts_on_its_old_feeder_while_it_says_that_no_welcome_comes`, which was seen to fail without the fix, and `known_moved_device_pushes_uncounted`.
