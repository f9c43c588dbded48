# shared-line-drops-offer

**Fixed.** Found by a tester of the agent. A regression of the fix for [two-units-one-connection](two-units-one-connection.md).

**No control.** Four batteries share an address that serves several connections at once, and answers in 80 ms. They offer and give 0 of their 16,000 W, and the log says `its answers take too long`.
They give all of it with an address each, and did before that fix.

**Promise:** `docs/integrate/agent.md` gives that line for an inverter that "needs over 300 ms for a request". It also advises fewer inverters on a line, but no setting gives a unit its own connection.

**Cause:** all units share one connection, even where the address takes more. `Inverter::poll` counts the wait for that connection as the inverter's time.

**Wrong guess:** that sharing also explains why two batteries with writes of 0.6 s fall short of their offer. They do so with an address each too, and did before that fix.

**Fix:** each unit has a connection of its own again, unless its address [has shown that it takes only one](two-units-one-connection.md).

**Test:** `audit/cases/homes/shared_line_drops_offer.py`.
