# connecting-erases-standing-limit

**Found by** an outside test of 0.6.0.

**Shown.** An installer's default of 10 A at stack level 1 was gone for good once the charger had connected, and the car drew 16 A.

**Cause.** The agent's trial was a `TxDefaultProfile`, which replaces any of the same level. Its own id doesn't keep it apart.

**Fix.** The agent sends only `TxProfile`s, in transactions that it has numbered. [Why](../ocpp.md#a-limit-that-only-lowers).

**Test.** The case of this name.

**Cost.** A transaction that another central system began, or 0.6.0, only reports.
