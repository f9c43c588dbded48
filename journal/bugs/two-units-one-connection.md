# two-units-one-connection

**Open.** Found by a tester of the agent, in 0.5.0.

**No control.** The config names units 1 and 2 at one address, which takes one connection.
Expected readings of both, and 6000 W of reserve. One gave no readings, and the reserve was 3000 W. 3 of 3 runs.
The manual says that a config "runs several appliances", and that "Some inverters take only one Modbus connection".

Cause: `run_link` in driver.rs opens a connection for each appliance.

**Test:** `audit/cases/homes/two_units_one_connection.py`.
