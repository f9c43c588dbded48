# One verdict on delivery

**Problem.** Testers found seven ways in which given power was marked as missed, or a miss not at all. Three places each judged by a rule of their own. The aggregator worked out what was asked from the activation, which the controller
raises to make up for some devices. It excused what it couldn't see by numbers of devices. And `status` added `UNCONFIRMED` by another such number.

**Chosen.** `aggregator/src/live/delivery.rs` alone judges, in watts, and `status`, the API, the station and the console show its verdict. Exports and the report have the same `asked_w` and `delivered_w`.

- Asked is what the command has logged for its products and its dispatch.
- Delivered is a range: what was measured, up to that plus the whole order of the headroom that the command counts and the window lacks. Relief is taken off, give or take 5% of it.
- A window is missed if all of the range is off, met if none is, and otherwise unconfirmed. Most of the last 25 decide.

| Option | Why not |
|---|---|
| A wider tolerance | It hides true misses, as the old allowance for slow meters did |
| Take the unheard headroom from the reserve | The reserve has only the devices that are seen to obey, and only within their limits. Mute ones would again count as missed |
| Work the relief out from a command's limits | A feeder that is told more than its relief has no limit in the command |
| New fields in the command log | Nodes of 0.5.0 could not read them. A new message, `Reach`, carries the two figures, and only the last seconds are kept |

**Cost.** One more small message to two aggregators with each command. A region with over 5% of its watts in slow meters is always `UNCONFIRMED`, unless it is plainly missed.
In an upgrade, a verdict that comes from an aggregator of 0.5.0 is never confirmed.

**Tests:** `crates/aggregator/tests/aggregator/delivery.rs` holds the verdict against the true power of 96 fleets, with unheard, deaf, weak and strong devices, and with relief.
