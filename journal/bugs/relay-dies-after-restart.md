# relay-dies-after-restart

The first whole `audit/run` of 0.5, at d6c552e5, failed these drills. Each restarts relays in quick turn. All were safe, and none was void.

| Drill | Slowest step, ms | Needless reversions |
|---|---|---|
| `audit/scenarios/relays-new-controller.toml` | 768 | 2,499 |
| `audit/scenarios/relays-both-restart.toml` | On time | 922 |
| `audit/scenarios/relays-and-concentrators.toml` | 576 | 0 |
| `drills/field/relay-during-turns.toml` | 479 | 0 |
| `audit/scenarios/members-rebooted.toml` | 402 | 0 |
| `audit/scenarios/relays-few-powered.toml` | 232 | 0 |

It is a regression. In one run each, 0.4 passed `members-rebooted`, and had no reversion in the first two, though those runs were void. The fix for [resting members](../resting-members.md) doesn't end it.

CI played none of these drills, which is why it went unseen. `audit/cases/drills.py` now plays all six, and judges their reversions.

It was two bugs, each with its cause and fix: [the late steps](second-relay-loss-late.md), and [the reversions](new-controller-drops-tickets.md).

With those fixes, a release build on four cores passed each drill once, without a reversion. Their slowest steps took 63, 65, 63, 88, 65 and 83 ms, in the table's order.
A second run of `relay-during-turns` took 109 ms, which led to the last part of the fix for the late steps.
A debug build fails `relay-during-turns`, probably because its relay takes over 100 ms to start.

A later run of `relays-few-powered` had three reversions, from [a third cause](lone-device-stays-unsubscribed.md).

With [all later fixes](stalls-revert-devices.md), an optimised build played each of the six three times, unchanged, on four idle cores. All 18 runs exited 0, without a reversion.
Their slowest steps took 68, 67, 63, 67, 65 and 82 ms, in the table's order.
