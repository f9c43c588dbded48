# lost-release-becomes-baseline

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** an MQTT battery with `timer_s = 60` is ordered to give 2,000 W, and loses its broker for 4 s. It then gives 3,200 W.
If an emergency stop falls into such a gap, the battery still holds its setpoint 6 s after its return, though the agent hears it. By the code, only its timer ends that.

**Breaks** `docs/integrate/agent.md`: the agent "returns the appliance to its own schedule at once at a stop", and the baseline is the power that it "last showed on its own schedule".

**Cause:** a release is published once, at QoS 0, and the broker drops it if the appliance is away. `next_write` (`crates/agent/src/port.rs`) never repeats one, and `Port::report` takes it for obeyed.
So `Follower::on_refresh` takes the held setpoint for the baseline, and adds the order to it again. Only the loss of the agent's own connection starts afresh.

**Fix:** nothing confirms a release over MQTT, so the link repeats it each second for as long as the appliance's timer may run (`Port::doubt_for`).
After a gap in its messages it sends one at once, and the wait for a baseline starts from that one.

**Not taken:** QoS 1 is confirmed by the broker, not by the appliance. A retained release would end a later setpoint at each reconnect. Judging the release by the meter fails where the schedule happens to equal the setpoint.

**Left:** a drop-out of under 2.5 s is no gap. The next repeat mends it, but with a `delay_ms` under 1,200 the baseline can be wrong until then.

**Test:** `audit/cases/homes/lost_release_becomes_baseline.py`.
