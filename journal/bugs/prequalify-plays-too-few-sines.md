# prequalify-plays-too-few-sines

Found by a tester of the products, in 0.5.0.

**Broken promise.** With the full hold of 300 s, the sines of 70, 90 and 150 s have 4, 3 and 2 measured cycles. Table 6 of the Nordic FCR requirements has 5, 5 and 3. 3 of 3 runs.

Breaks products.md: it "plays the Nordic steps or ramps ... and then the sines", and lists no such difference.

Cause: `Trial::parts` (`core/src/products/trial.rs`) takes `hold_s / period` cycles.

**Test:** `audit/cases/answers/prequalify_plays_too_few_sines.py`.

**Fix:** a sine is measured for up to one and a half holds, which gives just the table: `each_full_sine_is_measured_for_the_nordic_number_of_cycles`.
A test's end is part of the replicated state, so logs before format 5 keep the old length, and `prequalify` refuses what they play.

**Cost:** a full test of FCR-N takes 82 minutes, not 76.
