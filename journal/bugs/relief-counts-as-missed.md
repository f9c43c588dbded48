# relief-counts-as-missed

**Found by** a tester of the core, by reading.

**Showed:** one of two feeders would draw 30 kW, and was relieved to its limit of 20 kW. A dispatch of 15 kW then added its 15 kW, as the controller means it to. There was no fault.
`asked_w` was 15 kW, `delivered_w` 25.8 kW, and `dispatch_missed` true. Without the limit it is false.

**Promise:** operating.md: `DISPATCH MISSED` means that the region "doesn't deliver its dispatch". power.md: "Relief of an overloaded feeder is delivered without being asked".
The mark does follow power.md's formula, which compares all delivered power with what was asked.

**Cause:** `strays` in `aggregator/src/live/response.rs` holds all delivered power against `asked_w`, which has no relief. The controller gives a dispatch on top of the relief (`Feeder::gives_w`).
By reading, relief can also hide a true shortfall of the same size, and `products_missed` goes by the same function.

**Test:** the case `relief-counts-as-missed`. An earlier form asked only once, and found no mark in one run on a crowded machine. That was not traced.

**Fix:** the controller tells the aggregators the relief with each command, and [the verdict](../delivery.md) takes it off what was delivered.
