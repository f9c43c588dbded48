# asks-too-soon

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** An inverter's dongle drops requests in the first 0.5 s of each connection.
Expected that a later request gets through. After 60 s there was no reading, and the log said "no SunSpec map". 3 of 3 runs.

It breaks "connects appliances that speak SunSpec Modbus TCP".

Cause: `Map::find` asks at once, and closes the connection after one unanswered request. So each try meets the same pause.

**Fix:** the first read of a connection is sent a second time before the connection is given up (`sunspec/line.rs`). A fixed pause would have slowed every reconnect, and fitted one dongle.

**Cost:** a unit that stays silent takes 4 s of a search, not 2.

**Test:** `audit/cases/homes/asks_too_soon.py`.
