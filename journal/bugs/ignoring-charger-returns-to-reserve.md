# ignoring-charger-returns-to-reserve

**Found by** an outside test of 0.6.0.

**Shown.** A charger that ignored limits offered 6,900 W again within 35 s of a reconnect.

**Cause.** The bar belonged to the connection.

**Fix.** The bar outlives connections and reboots. A charger whose own profile overrules the agent's now fails its trial, and never offers.

**Test.** The case of this name.

**Cost.** None. A restart of the agent still ends the bar.
