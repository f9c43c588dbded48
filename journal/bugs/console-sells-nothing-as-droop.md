# console-sells-nothing-as-droop

Found by an outside test of 0.6.0.

**Showed:** a row of 0 MW of FCR-N read "Begins the sale of 0 MW of droop".

**Cause:** the preview used the form in which `schedule show` writes a quarter without sales.

**Fix:** the preview and the page say that the region gives no response to the frequency then.

**Test:** `crates/aggregator/console/test/truth.test.js`.
