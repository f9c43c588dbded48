# scattered-liars-gain-by-stall

**Open. Found by** reading, when the estimator got [one answer to who is still there](../who-is-still-there.md). The manual then listed it as an assumption, although it promises that a quarter of liars moves nothing.

**Shows:** a quarter of the meters, spread over all feeders, begin to lie by 400 mHz just as all honest meters stall for 250 ms. In the controller's model that starts an activation in 12 of 24 runs: all with 5,000 meters, half with 30,000, and none with 500. It ends within 100 ms of the stall's end, and each honest device overrules it.

**Cause:** a poll looks 42 ms back, and counts the votes of the next 3 ms without their missing neighbours. So 26 votes pass for a proof. Weighing the feeders that are left stops liars on a few feeders, and not these.

**Why it stays:** that gap is also why 30% of meters that are left after an outage get their step in about 60 ms. By calculation, telling 30% from 25% takes about 1,900 votes, or 120 ms, and the tests demand 65. No fix was built.
A fault that stalls exactly the honest meters takes an attacker who can hold up their links.

**Tests:** `known_scattered_liars_gain_by_stall`, and `what_scattered_liars_gain_by_a_stall_of_all_honest_meters_ends_with_it`.
