# prequalify-plays-too-few-sines

**Open.** Found by a tester of the products, in 0.5.0.

**Broken promise.** With the full hold of 300 s, the sines of 70, 90 and 150 s have 4, 3 and 2 measured cycles. Table 6 of the Nordic FCR requirements has 5, 5 and 3. 3 of 3 runs.

Breaks products.md: it "plays the Nordic steps or ramps ... and then the sines", and lists no such difference.

Cause: `Trial::parts` (`core/src/products/trial.rs`) takes `hold_s / period` cycles.

**Test:** `audit/cases/answers/prequalify_plays_too_few_sines.py`.
