# skipped-step-ends-control

**Open.** It remains of [old-key-holder-keeps-region](old-key-holder-keeps-region.md). A tester of the keys saw it once.

**Shows:** no controller gets step 2 of `rotate command`, and step 3 is rolled out. No device is commanded, and the roll stops. It names the controllers, and rolling those ends it.

**Cause:** a relay hands out a list that withdraws a key although every controller still signs with it. It could hold the list back until it has carried a command under the new key. That has not been tried.

It has no test.
