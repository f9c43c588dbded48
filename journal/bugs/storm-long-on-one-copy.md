# storm-long-on-one-copy

**Open. It is no overload. Found by** `drills/storm.toml`.

**Shows:** readings are [on one copy for 17.5 to 18.7 s](../cost-of-the-fixes.md#recovery), where other runs take 5 to 7 s. That is from the gateway's death until it is back and has its feeders again.

**Cause:** it depends on the cluster's age. With 2,400 devices on idle gateways, it took 5.0 s when the cluster was 31 s old at the kill, and 17.5 s when it was 15 s older.
A new copy fetches only the horizon and up to 50 s more. By a reading of `catalogue/tenures.rs`, whatever is older stays with the former pair until it is sealed. In a drill that time has no readings.
In a cluster that has run for long it has up to ten minutes of them, and `status` is right to say `one_copy`.

**Wrong guess:** that saturated heirs fetch too slowly. [Cheaper moves](../cheaper-moves.md) left the figure as it was.

**Not tried:** sealing that time as soon as one of its holders is down, or fetching it too.

**Tests:** the cases `storm-small-and-late` and `storm` demand 11 s, and allow 20. Both run only by name.
