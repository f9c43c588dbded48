# Tests changed by the join

A load no longer has a sum of silent seats with their reported headroom. It has the [join's](../join-by-seat.md) parts, with the headroom that hellos claim.

| Test | Before | After | Why |
|---|---|---|---|
| The simulation's tally `silent_loads` | Loads with no heard device and any silent one | Loads with no heard device, but for those that are not whole and have quiet seats | A new owner now has the hellos before it can have heard the devices, and says that its load is not whole. A load is still sent only if a seat has a word |
| Its tally `reported_silent_loads` | Those with reported headroom | Those with claimed headroom | Loads have no other for silent seats. The handover of reports is still tested in `gateway/heritage.rs` |
| `silent_devices_stay_in_the_loads_…` and `and_come_back_from_the_log_…` in `handovers.rs` | Shares over 0.8 and 0.75 | The same faults and limits, and also once more with both relays restarted before | Relays now remember the devices, and would let the tests pass without the gateways' memory |
| `dormant.rs`'s test, and two in `headroom.rs` on kept sums | The kept sum equals a fresh one, and is in use | `a_load_is_the_rule_applied_to_every_seat_…` compares each load with the rule applied plainly, and demands that the kept sum is in use in over 1,300 of 1,500 steps | Hellos wake seats too. The old tests also proved, by blanking seats, that dormant ones are not read. The new one doesn't |
| `a_slow_meter_is_overdue_only_once_…` | In the gateway | In `core/src/loads/join.rs`, with the same ages | The rule has moved |
| Four unit tests in `latest.rs` and `headroom.rs` | Read `silent` | Read `joined.gone`, with the same watts | The field is gone |
| The case `tripped-inverters-block-relief` | Beside tripped inverters, the feeder is within its limit | While the silent inverters run, relief takes the feeder to between 90 and 100% of its other limit. Then they trip. In both worlds it is marked `at_risk`, with a range that has its true load | It demanded an order that [does harm if they run](../bugs/relief-overloads-beside-offline-inverters.md). Tripped, the feeder now stays at 170%, which is a price of the design |
