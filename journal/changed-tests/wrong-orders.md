# Changed tests: the last wrong orders

A second reading of [that change](../wrong-orders.md). The tests are in `crates/controller/tests/steering`, unless they name the device.

| Test | Change | Verdict |
|---|---|---|
| The three expected failures | Ordinary tests, with more variants | **Stricter.** The bounds of 2 s and 78% are the same. Returning devices must stay over 95%, or 80% with late loads, where it was -100% |
| `an_overload_among_unheard_devices_is_seen_once_they_miss_their_acks` | Merged into the first of those | **As strict:** held from 4.5 s after the rise |
| `a_feeder_that_can_be_held`, while readings are being lost | 5 s to 2.4 | **Stricter** |
| The model's devices | They follow the new rules for hellos and tickets | **As strict.** Its periods and rests are the firmware's |
| Tests with a dead time | Devices now state their wait by default | **Narrower.** `sluggish()` and three tests also play devices that don't. For the rest, stating it is a new assumption, which the known issues name |
| The device's `on_a_former_seat` | One more command first | **As strict,** with the same assertions |

## What the reading found

- **A wrong order, since fixed.** Between parted relays, orders were sized for the fuller return alone. No test had devices that each relay lacks together with relief: the model has one relay, and the case with such devices
  looked only for an overload. `counted-short-curtails-feeder` now plays it.
- **More regions miss their bound:** 33 in 10,000 against 20. Only five are explained. The known issues state the figure.
- **The running total of joined headroom belongs to one register.** When the controller turns from a restarted relay to the other, the total leaps, and for about a second all counted devices are taken to obey.
  Relief is then too small if many are deaf. That is within the 2 s that an overload may last. It is from the code, and was not played.
- **A device that hears commands but can't reach a relay** gives no relief once its hold has lapsed. It used to until its ticket ended, for at most 9 s on such a feeder.
