# baseline-drains-reserve

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** a battery at 12% discharges 3,000 W on its own schedule. An activation of -0.1 gives it a setpoint of 2,300 W fed in.
The agent renews that through the reserve of 10%, and still did at 4.3%. A battery that idles, and is ordered to feed in the same, is released at its reserve.

**Breaks** `docs/integrate/agent.md`: "A battery doesn't discharge below its reserve, or charge above 96.7%".

**Cause:** `Follower::claim` (`crates/agent/src/follower.rs`) takes away only the headroom towards the limit. `steer` adds the frozen baseline to an order in the other direction, and nothing checks the sum's sign against the charge.
By the code, a charging baseline is held beyond 96.7% in the same way. That was not played.

**Fix:** the charge narrows the range of every setpoint (`Follower::span_w`). A baseline outside that range is not steered from, so the battery is released and shows a new one.

**Wrong guess:** clamping alone. If the battery's own schedule does go on, an order of 700 W then gives 3,000.

**Cost:** a battery offers nothing while its own schedule charges it above 96.7%, or discharges it below `reserve_percent`.

**Test:** `audit/cases/homes/baseline_drains_reserve.py`.
