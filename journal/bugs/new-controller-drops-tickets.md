# new-controller-drops-tickets

It was new in 0.5, which brought tickets.

**Found by** the outside check. On ca552d25, in one run each of two scenarios in `audit/scenarios`. Both runs were void, on a busy machine.

| Scenario | A relay returns | The other dies | A controller starts | The takeover | Needless reversions, among 16,000 devices |
|---|---|---|---|---|---|
| `relays-new-controller` | 3.9 s | 4.0 s | 4.1 s | 6.4 s | 5,272, for up to 1.7 s |
| `relays-both-restart` | 15.0 s | 15.1 s | 18.0 s | 21.6 s, in one region, with no fault at that time | 2,130 |

In both, commands have no gap. The old holder's last one is applied by all, and its successor's first by two thirds or three quarters.

**Cause,** from those records and the code: the second relay dies before the first has copied its register. The claims behind the older tickets are then only in the last return that the running controllers keep.
A controller that starts later never gets that return, so it can't count those tickets. When it takes over, each device that has not yet got a newer one counted goes to its safe default, until it has greeted.
That keeps the [census](../../docs/internals/census.md)'s invariant, so no feeder is overloaded. But the devices step together, which a takeover must not cause.

**A wrong guess** was that these came from the standby's estimate with resting voters. They outlasted that fix.

**Fix.** While a controller counts tickets by a return that no relay sends any more, it passes that return to the others in the region's line, twelve times a second.
The return goes with its age, and covers just the tickets that have been named. Standbys send it too, since the holder may be the newer one. In calm nothing is sent.
A controller of 0.5.0 drops the message.

| Not built | Why it is not enough |
|---|---|
| Hand a lease over by choice only to a controller that counts what the holder does | It would end the second row alone |
| Devices greet at once when neither relay's clock is named | It only narrows the gap, and brings back the [storm of hellos](../greetings.md) |

**Tests.** `a_controller_that_never_heard_a_dead_relay_counts_its_tickets` in `rig/deterministic/tests/successors.rs`, and [the drills](relay-dies-after-restart.md).
