# starves-its-meter

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** A battery takes 450 ms for each answer, and refreshes once a second. It is offered with 4500 W, and gets a steady order.
Expected that it holds it. It was on its own schedule for 39 to 42 of 45 s. Even before the order, only about half of its refreshes became readings. 3 of 3 runs.
The manual releases an appliance "after 2.5 s if the meter is silent". This meter never was.

Cause: `Inverter::poll` drops a change that it sees over 1.2 s after the poll before was sent. The agent's own requests in `serve` use up that time: three for a renewal, and one for the charge.

**Fix:** a change counts if its own answer came within 1 s, and the poll before it within 2.5 s. Writes and polls take turns, and a renewal is timed from the start of the last.

Up to seven requests lie between two renewals, and a timer of 3 s may end after 2. So at over 300 ms for an answer no order of requests held a setpoint safely, and [now at over 400](slow-inverter-only-reports.md). Such an inverter now reports every refresh, offers nothing, and the log says why.
The case still failed then, since "its readings are saved" came after that line. The manual promises the last line, so the state is now repeated.

**Not taken:** renewing with the switch alone saves two requests, but some inverters restart their timer only when the value is written.

**Test:** `audit/cases/homes/starves_its_meter.py`.
