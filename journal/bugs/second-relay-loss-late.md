# second-relay-loss-late

It was new in 0.5: 0.4 passed `members-rebooted` in the one run that was made.

**Found by** the outside check. On ca552d25, in one run each on a busy machine:

| In `audit/scenarios` | From one relay's return to the other's fault | The step 0.1 s after that |
|---|---|---|
| `members-rebooted` | 1.0 s | 477 ms |
| `relays-few-powered` | 0.5 s | 351 ms |
| `relays-and-concentrators` | 1.1 s | 590 ms, in a void run |

**The decision is late, not the delivery.** In `members-rebooted` a renewal with the old order reached all devices 330 ms after the step, and the change came at 440 ms.

**Cause:** a remedy for [site-loss-late](site-loss-late.md#remedies). In a region of 1,000 members or more, the voters of a relay that was silent are left out of the polls for 4 s (`Members::is_polled`).
If the other relay fails in that time, nobody who is polled is heard. That ends only when a census finds the second relay silent for 270 ms, and the schedule is next made, up to 500 ms later. Or the census moves the estimate itself, after two votes of each member.

The remedy saved about 40 ms after one fault. Its price after two was known, but had not been measured.

**Fix.** The returning voters are polled as soon as the other relay's reports are 42 ms behind, and the schedule is made anew at once.
The fear was that they come back in groups, and look like liars. After a restart they don't, since a vote needs no hello: they have been voting all along.

That left one run in two of `relay-during-turns` at 109 ms. The other relay dies there within a window of the return, so the members that were due next had not been heard yet, and were in no schedule.
They are now listed from memory for one window. In virtual time, three such moments had taken 98 to 108 ms, and now take under 100. Before either change, others took 288 to 470.

**Tests.** `a_step_is_on_time_when_a_relay_dies_just_after_the_other_has_returned` in `rig/deterministic/tests/successors.rs`, and [the drills](relay-dies-after-restart.md).
