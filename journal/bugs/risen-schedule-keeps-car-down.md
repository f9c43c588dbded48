# risen-schedule-keeps-car-down

**Open. Found by** a second reading of changed tests. Release 0.6.0 has it too.

**Shows:** a charger's schedule rises from 10 A to 16 A during an order for a tenth. The car stays at 9.6 A until the order ends, where 15 A would be due.

**Cause:** the limit is a share of the baseline from before the order, and hides that the car now wants more.

**Tried:** looking at the car anew. That [released the cars of a feeder in relief](rising-schedule-ends-relief.md) for 18 s, and was undone. Its test was then turned round, and no test or page named the bug.

**Test:** `known_risen_schedule_keeps_car_down`.
