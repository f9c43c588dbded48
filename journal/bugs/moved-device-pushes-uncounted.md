# moved-device-pushes-uncounted

**Fixed. Found by** a reader of the manual.

**Showed:** a relay ended a moved device's claim on its old feeder when it welcomed it to the new one. If the welcome was lost, the device went on following the old feeder's orders, and was not counted there for as long as welcomes stayed away.
That breaks the [census' invariant](../../docs/internals/census.md).

**First fix:** the register keeps the old claim, and counts it again while the device's hellos say that neither relay has answered. No message has changed.

**That left** the time from the first hello to the next that arrives. A relay sees the same whether or not its last welcome has arrived, and a device that has it may never greet that relay again.

| Option | Outcome |
|---|---|
| A hello to the old relays after the move | Released firmware sends none, and a hello has no bit left |
| Count the device on both feeders until its ticket ends | It [cut a dispatch to 68% for 5 s](../feed-forward.md#on-real-processes), since the dispatch counted on it twice |
| **Count it on both, but only where a count that is too high is harmless** | Built |

**Second fix:** the wrong guess had been that a feeder has one count. A limit needs all that *may* push, and a dispatch what *will*. So the old claim goes into a sum of its own, `departing`, which only bounds a push.
A relay that starts copies it too.

That alone failed the case `exchanged-running-devices-cut-dispatch`: where both feeders are at their limits, the bound *is* the dispatch, which was under 80% for 23 s. A device that gets its new ticket in time never says that it is joining.
So the claim now ends with any proof that the device has dropped its tickets: it is joining, its next hello says that both relays have answered, or it votes from its new seat.

**Cost:** an old feeder that is pushed to its limit gives less, by the moved devices' part, until that proof. If the new feeder has two other relays, none comes, and it lasts until the tickets end. That is 9 s on such a feeder in a small fleet, and up to 120 s if its limit is new.
The new relays could pass the proof on, which was not built.
If the welcome is lost and the new feeder has other relays, a dispatch is too high by that device's part until its next hello. No limit is passed.

**Tests:** `a_moved_device_counts_on_its_old_feeder_while_it_says_that_no_welcome_comes`, and `a_moved_device_bounds_its_old_feeders_push_until_its_ticket_ends_and_is_sold_only_once`, which plays both worlds.
That replaces `known_moved_device_pushes_uncounted`, which failed on the same hellos.
