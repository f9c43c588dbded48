# killed-test-plays-on

Found by an outside test of 0.6.0.

**Shows:** after `prequalify` is killed, or its machine is lost, the running test plays to its end. 40 kW moved at 50 Hz, with 27 minutes left.

**Cause:** the order of a test carries its whole length.

**Open.** No fix has been built. The test needs a lease that the program renews. No order can renew a test without starting it again, so that takes a new format of the coordinators' log.
A guardian process would cover SIGKILL and not a lost machine. An aggregator that clears the test when a connection drops would void an hour's evidence at each failover.

**Test:** `audit/cases/orders/killed_test_plays_on.py`.
