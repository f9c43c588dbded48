# slow-first-answer-hides-units

**Fixed.** Found by a tester of the agent. A regression of the fix for [two-units-one-connection](two-units-one-connection.md).

**No readings or control.** Two inverters share an address, which takes 1.3 s over the first request of each connection. After 45 s neither has been found, and the log says `no SunSpec map`.
Both are offered without that delay, and before that fix they were with it.

**Promise:** the agent runs several inverters at one address (`docs/integrate/agent.md`).

**Cause:** beside a neighbour, `Map::find` waits only 1 s. `Line::ask` then repeats the request on the same connection, and gets the first one's answer, which it can't match. So it ends the connection, and the next is as slow.

**Fix:** each unit has a connection of its own again, unless its address [has shown that it takes only one](two-units-one-connection.md).

**Test:** `audit/cases/homes/slow_first_answer_hides_units.py`.
