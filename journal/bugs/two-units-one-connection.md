# two-units-one-connection

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** The config names units 1 and 2 at one address, which takes one connection.
Expected readings of both, and 6000 W of reserve. One gave no readings, and the reserve was 3000 W. 3 of 3 runs.
The manual says that a config "runs several appliances", and that "Some inverters take only one Modbus connection".

Cause: `run_link` in driver.rs opens a connection for each appliance.

**Fix:** the units of an address take turns on one connection, once it has refused or ended a young one and gone on answering another (`sunspec/line.rs`). Sharing from the start [starved neighbours](shared-line-drops-offer.md). Once that has broken, each must be recognised anew.

A unit that sleeps would then starve its neighbour, since each of its requests holds the line until it times out. So on a shared line a search waits 1 s for an answer, and then rests nine times as long as it has waited.

**Test:** `audit/cases/homes/two_units_one_connection.py`.
