# read-splits-a-point

**Open.** Found by a tester of the agent, in 0.5.0.

**No control.** An inverter with model 701 refuses a read that ends inside a point, as a SunSpec server may.
Expected readings, and 4500 W of reserve. It got neither. 3 of 3 runs.

It breaks "connects appliances that speak SunSpec Modbus TCP".

Cause: `Map::read` asks for 125 registers. That ends inside `MnAlrmInfo`, which has the offsets 121 to 152.

**Test:** `audit/cases/homes/read_splits_a_point.py`.
