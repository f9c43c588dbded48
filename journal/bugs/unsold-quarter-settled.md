# unsold-quarter-settled

**Found by** a tester of the products, in 0.5.0.

**Shown.** After one sold quarter of FCR-D, the next had a row with `committed_mw` 0.06 and under 0.35 `commanded_s`.

**Cause.** A quarter's last command holds into the next, and brought its commitment along.

**Fix.** Only commands that were signed in a quarter say what it has sold. The carried one still adds its time and energy, where the quarter has the product. FFR that holds past its quarter had the same mistake at the controller, which now logs what the present quarter has sold.

A row with 0 MW for that moment was the first idea. It would be false for a sold quarter whose controller dies as it begins.

**Test.** The case of this name, which is wrong on 0.5.0. Also `a_quarter_has_sold_nothing_by_the_last_command_of_the_one_before`.

**Cost.** What a product is asked in the first 0.35 s after its last quarter is in no row.
