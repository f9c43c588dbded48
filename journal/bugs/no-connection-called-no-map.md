# no-connection-called-no-map

**Fixed.** Found by a tester of the agent. A regression of the fix for [two-units-one-connection](two-units-one-connection.md).

**Wrong answer.** Nothing listens at the address. `--probe` says "no SunSpec map in units [1, 126, 2, 3, 100, 247]; turn SunSpec on in the inverter, or set `unit`". It used to say "cannot connect: Connection refused".

**Promise:** `docs/integrate/agent.md` sends the installer to the probe and the link's warning for the cause.

**Cause:** the connection is now made within `Map::registers`, whose errors `Map::find` discards. The running agent takes the same path.

**Fix:** the search ends at a failure to connect, with that error.

**Test:** `audit/cases/homes/no_connection_called_no_map.py`.
