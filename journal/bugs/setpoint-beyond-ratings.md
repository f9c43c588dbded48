# setpoint-beyond-ratings

**Found by** a tester of the agent, in 0.5.0.

**Shown.** One sample of 65,535 W became the baseline of a 4 kW battery, which then got setpoints of 63 kW, against its order.

**Cause.** Any sample could be the baseline, and nothing held a setpoint against the ratings.

**Fix.** An appliance whose baseline is over 5% beyond its ratings offers nothing, and so stays on its own schedule, where the next sample replaces that baseline. Setpoints are clamped, and again by the ratings that were last read.

Clamping the baseline would pass the case, and still be wrong: from a false 4,000 W, an order of +0.1 charges at 3,200 W, where the battery drew 500.

**Test.** The case of this name, which is wrong on 0.5.0. Also `no_order_starts_from_a_wild_sample_or_ends_beyond_the_ratings`.

**Cost.** An appliance that exceeds its configured `max_draw_w` by itself is not steered meanwhile.
