# abandoned-test-returns-after-resume

Found by a tester of the clients and connectors.

**Shows:** an emergency stop makes `prequalify` exit 2. After `resume`, its test is in force again, for the rest of its 27.5 minutes, and nobody judges it.
A true 49.7 Hz gets 0 W from a region with 60 kW of reserve. After `clear-dispatch` it gets all.

**Breaks** `docs/operate/products.md`: "Without a schedule, a region answers the frequency with all of its reserve". A test replaces the droop, but this one has been given up. The page does say that `clear-dispatch` ends a test.

**Cause:** `await_end` (`crates/export/src/prequalify/mod.rs`) gives up at a suspension, and clears nothing. A stop only suspends the test, as it does a dispatch.
By the code, a disarming, a manual setpoint and Ctrl-C leave it behind too.

**Test:** `audit/cases/power/abandoned_test_returns_after_resume.py`.

**Fix:** from format 5 on, the order that would suspend a test ends it, and the audit log says so. That also covers a test that was ordered through the API.
`prequalify` clears its own test when it fails or gets a signal, with `If-Match`, so that it never ends another's order. `whatever_suspends_a_test_ends_it_and_a_dispatch_stays` shows the first.

**Left:** after SIGKILL, or the loss of its machine, the test plays to its end. See [killed-test-plays-on](killed-test-plays-on.md).
