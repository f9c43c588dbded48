# one-inverter-counts-twice

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** an agent's config has two appliances with their own keys, one address and no `unit`, as for two inverters behind one logger, or after a copied table.
The agent starts. One inverter that feeds in 2,000 W is saved under both ids, and its feeder has 4,000 W.

**Breaks** `docs/integrate/agent.md`: "The cluster sees each appliance as one device".

**Cause:** `load` (`crates/agent/src/config.rs`) checks each table alone, and `Flash::boot` refuses only a key file that is named twice. Both links' searches end at the first unit that answers.
By the code, both also offer its reserve, and overwrite each other's setpoints. Two MQTT appliances with the same topics are not refused either.

**Fix:** the config is refused, with the line, if two appliances share an address without different units, or a broker with the same power or setpoint.

**Left:** one inverter under a name and under its IP address still passes. Serial numbers can't settle that, since many are blank or alike.

**Test:** `audit/cases/homes/one_inverter_counts_twice.py`.
