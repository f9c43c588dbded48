# form-changes-numbers

**Found by** a tester of the console, in 0.5.0.

**Shown.** `0,01` MW was dispatched as 1 MW, and `−0.5` as +0.5.

**Cause.** A field of `type="number"` drops the keys that the browser's language doesn't know. The tests filled fields in one go, and never typed.

**Fix.** The fields are text, and `numbers.js` reads them, the same in every browser. It takes either decimal mark and any dash. It refuses `1,500`, which the page itself prints for 1500.

**Test.** `numbers.test.js`, and "the form takes a number as it was meant, or says why not" in Chromium.

**Cost.** Phones show their whole keyboard, since some numeric ones lack a minus.
