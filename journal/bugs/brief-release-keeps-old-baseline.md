# brief-release-keeps-old-baseline

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** a battery charges 3,000 W when the frequency dips to 49.965 Hz. After the dip it is left alone for 4 s, and its meter shows that its own schedule now feeds in 3,000 W.
At the next such dip the agent makes it draw 2,400 W. That is 5,400 W against the frequency. With 10 s between the dips it is right.

**Breaks** `docs/integrate/agent.md`: "The appliance's baseline is the power that it last showed on its own schedule".

**Cause:** `Follower::on_refresh` (`crates/agent/src/follower.rs`) takes a baseline only three times `delay_ms` after a release, by default 6 s. Until then the old one stands, however old it is and whatever the meter shows.
A frequency that wanders about the deadband's edge may never leave so long a rest.

**Fix:** `baseline.rs` keeps the setpoints whose effect may not have passed. A released appliance lies between those and its baseline, and two thirds nearer to that after each `delay_ms`.
A power outside that range disproves the baseline. It is then forgotten, and the appliance is left alone until it has settled.

**Wrong guess:** moving the baseline to the nearest figure that fits. With the case's numbers that gives -2,800 W, so the next order still pushes 80 W against the frequency. And noise beside the setpoint would turn the response into the baseline.

**Cost:** an appliance whose schedule has moved by over 5% of its rating offers nothing for three times `delay_ms` after a release.

**Test:** `audit/cases/homes/brief_release_keeps_old_baseline.py`.
