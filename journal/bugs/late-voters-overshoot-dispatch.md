# late-voters-overshoot-dispatch

**Found by** a tester of orders and the clients' record, in 0.5.0.

**Showed:** 40 of 100 batteries had uplinks of 200 ms, and both aggregators died. A dispatch of 100 kW got 167.

**Cause:** a vote that takes over 150 ms is no sign of life, so those devices were taken for stopped.

**Fix:** watts are divided among all counted devices that are not seen to hold no command. Votes no longer size them. See [the decision](../silent-devices.md).

**Test:** `it_stays_met_while_devices_obey_whose_votes_and_readings_are_lost`, in `crates/controller/tests/steering/silence.rs`.
