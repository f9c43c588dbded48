# deaf-relay-doubles-dispatch

**Found by** a tester of orders and the clients' record, in 0.5.0.

**Showed:** one relay stopped hearing devices, and both aggregators died. A dispatch of 100 kW got 200.

**Cause:** without loads, the devices whose votes went to that relay were taken for stopped. They greeted the other relay, and obeyed.

**Fix:** watts are divided among all counted devices that are not seen to hold no command. Votes no longer size them. See [the decision](../silent-devices.md).

**Test:** `it_stays_met_while_devices_obey_whose_votes_and_readings_are_lost`, in `crates/controller/tests/steering/silence.rs`.
