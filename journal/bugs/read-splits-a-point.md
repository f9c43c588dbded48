# read-splits-a-point

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** An inverter with model 701 refuses a read that ends inside a point, as a SunSpec server may.
Expected readings, and 4500 W of reserve. It got neither. 3 of 3 runs.

It breaks "connects appliances that speak SunSpec Modbus TCP".

Cause: `Map::read` asks for 125 registers. That ends inside `MnAlrmInfo`, which has the offsets 121 to 152.

**Fix:** a read has at most 121 registers, which is where model 701's last point begins. No other model that the agent reads is that long.

**Test:** `audit/cases/homes/read_splits_a_point.py`.
