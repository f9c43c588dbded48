# brief-release-keeps-old-baseline

**Open.** Found by a tester of the clients and connectors.

**Shows:** a battery charges 3,000 W when the frequency dips to 49.965 Hz. After the dip it is left alone for 4 s, and its meter shows that its own schedule now feeds in 3,000 W.
At the next such dip the agent makes it draw 2,400 W. That is 5,400 W against the frequency. With 10 s between the dips it is right.

**Breaks** `docs/integrate/agent.md`: "The appliance's baseline is the power that it last showed on its own schedule".

**Cause:** `Follower::on_refresh` (`crates/agent/src/follower.rs`) takes a baseline only three times `delay_ms` after a release, by default 6 s. Until then the old one stands, however old it is and whatever the meter shows.
A frequency that wanders about the deadband's edge may never leave so long a rest.

**Test:** `audit/cases/homes/brief_release_keeps_old_baseline.py`.
