# storm-long-on-one-copy

**Found by** `drills/storm.toml`. It was no overload.

**Showed:** readings were [on one copy for 17.5 to 18.7 s](../cost-of-the-fixes.md#recovery), where other runs took 5 to 7 s. That was from the gateway's death until it was back and had its feeders again.
It depended on the cluster's age: 5.0 s when that was 31 s at the kill, and 17.5 s when it was 15 s more.

**Cause:** a new copy fetches only the horizon, so the dead gateway's tenure keeps what is older. The leader ends such a tenure at once if no log has a reading of its time, and asks the gateways' surveys for that.
But a survey speaks only of the time that had settled when it was made, and was made anew only when the catalogue had changed. So 10 s later it proved nothing, and feeders stayed in `one_copy` for time without any reading.

**Fix:** a survey that has found no settled reading is made anew whenever more time has settled (`gateway/src/disk/sealed/mod.rs`).

**Older readings that do exist** wait for `repair_after_s` or their period's sealing, whichever comes first. That is the rule for the dead gateway's sealed files too, which keep the same feeders in `one_copy` meanwhile.
Sealing them at the death would not end that mark. It would make a stand-in fetch up to 18 more minutes of readings in every restart, and while the survivors are busiest.

**Wrong guesses:** that saturated heirs fetch too slowly, and that nothing ends such a tenure before its period is sealed. The first simulated kill, at 41 s, showed nothing, since a period happens to end at 40 s there.

**Cost:** a gateway whose log has no reading beyond the horizon lists its folder every 10 s.

**Tests:** `time_without_readings_keeps_no_feeder_on_one_copy` counted 5.5 of the 6 s of the absence without the fix. The cases `storm-small-and-late` and `storm` demand 11 s, and run only by name.
