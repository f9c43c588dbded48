# moved-backlog-waits-for-a-coordinator

**Found by** a tester of the fix of [restore-strands-moved-devices](restore-strands-moved-devices.md).

**Showed:** devices reached no gateway for a while, and were moved meanwhile. All coordinators died before that cut ended. With six such devices, for 50 s after the cut:

| Devices | What happened | Cause |
|---|---|---|
| Had taken their new seats | The readings from before the move got no verdict | Only a coordinator could tell a gateway which seat they belong to |
| Had reached no relay either | They stayed on their former seats, and saved nothing new | Only a coordinator could tell a relay the new seat |
| Had the earlier firmware | Some stayed on their former seats, and saved little | Each welcome names the new seat's gateways. Their owner lacked the former feeder's table, and so sent no route back. Verdicts also came 1 s late |

**Fix:** after two unanswered questions a gateway asks the other gateways, which search their own tables (`gateway/src/misseated.rs`, `hints`). Their answers may lack seats, so they never refuse a reading.
The gateway also tells the relays the newest seat, which they take if their own table bears it out. A table that no coordinator brings within 2 s is borrowed from its feeder's holders, for routes alone (`borrowed.rs`).
There is no new kind of message. All six devices now drain within 15 s, with either firmware, and also if they were moved twice.

**Tests:** `without_coordinators_the_gateways_tables_lead_a_device_through_its_seats` in `misseated.rs`, one each in `borrowed.rs` and `relay/tests/relay.rs`, and `test_it_finds_its_new_seat_without_coordinators` in `examples/test_device.py`.

**Cost:** while such readings wait and no coordinator answers, each gateway walks all of its seats once a second for every gateway that asks. That was not measured on a large fleet.

**Left:** without any coordinator, a relay welcomes no device that has been revoked, and none of a feeder whose table it lacks.
