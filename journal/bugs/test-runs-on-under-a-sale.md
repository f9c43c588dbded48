# test-runs-on-under-a-sale

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** FCR-N was sold during a sine test. The devices gave -40 to +80 kW where 20 were due.

**Cause:** a test was checked against the schedule, but no schedule against a test.

**Fix:** a sale ends a test that would run into it, and the audit log says so. Refusing the sale would have been simpler, but a sale is an obligation, and a test can be played again.

**Tests:** `a_sale_ends_the_test_that_would_run_into_it_and_no_other`.
