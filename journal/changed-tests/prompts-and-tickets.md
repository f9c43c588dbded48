# Changed tests: prompts and tickets

| Test | Change |
|---|---|
| `known_revoked_device_stops_late` | Its bench had no relay that speaks unasked, which [the fix](../bugs/revoked-device-stops-late.md) needs. `a_revoked_device_that_is_prompted_stops_within_seconds` has the same long ticket and dead relay, adds the prompt, and allows 4 s instead of 23. The case `revoked-device-stops-late` shows that real relays send it |
| `after_a_turn_whose_ticket_stays_uncounted_it_greets_both_relays` | It demanded just one greeting of both relays, which was [the bug](../bugs/split-reverts-devices.md). It now demands that none reverts after two failed turns, bounds the greetings, and keeps its return to one hello a turn |
| The six drills of `relay-dies-after-restart` | A reversion fails them however late the simulator ran. They get [two cores each](../bugs/stalls-revert-devices.md), not one. Their scenarios are the same |

On the second reader's objection that the prompt may not arrive, the old bench is back, with its bounds, as `known_unprompted_device_stops_late`.
