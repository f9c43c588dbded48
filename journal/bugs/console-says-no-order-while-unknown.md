# console-says-no-order-while-unknown

**Found by** reading.

**Showed:** while its aggregator heard no commands, the console's tile said "no order", beside the alarm that they were not heard.

**Fix:** it says "order unknown" (`aggregator/console/panels.js`).

**Test:** "an aggregator that hears no commands says so, and is left for another", in `console/test/marks.test.js`.
