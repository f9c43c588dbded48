# idle-charger

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Wrong answer.** An MQTT charger of 11 kW has no car, and draws 0 W.
The reserve down was 11000 W. Full activation gave 0 W, and after 20 s of that the reserve was the same. 3 of 3 runs.

It breaks docs/protocol.md: down is "How much more you would draw at -1000". The product's own simulated chargers offer only while they charge.

Cause: `Follower::claim` offers a charger's `max_draw_w` less its baseline, whatever it does.

**Fix:** a charger offers nothing while its baseline is within 5% of its rating from zero. If the car leaves under an order to draw more, the charger moves against its setpoint, and shows a new baseline.

**Test:** `audit/cases/homes/idle_charger.py`.
