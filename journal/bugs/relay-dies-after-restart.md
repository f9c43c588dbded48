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

The cause is not established. The reversions begin with the first command of a new epoch. In `relays-new-controller`, 5,458 of 8,000 devices applied that one, and all were back 1.3 s later.
The guess is that both relays' registers are gone, and only the former holder still counts their last return. Its successor knows only the devices that have greeted since, so the others hold tickets that no command names.
The late steps may have another cause.

CI plays none of these drills, which is why it went unseen.

Two entries trace it further: [the late steps](second-relay-loss-late.md), and [the reversions](new-controller-drops-tickets.md).
