# seldom-meters-swing-feeder

**Open.** Found by trying other forms of [chargers-swing-at-limit](chargers-swing-at-limit.md), after its fix.

**Shows:** a region has only eight chargers, which send values every 5 s, all in step. Their relieved feeder swings between 55% and 147% of its limit.

**Cause:** no reading is under 3 s old for two seconds in five, so the controller stops renewing. The agent's log shows commands lapse for about 0.5 s in every 5. Each lapse clears the limits, and the next must wait for its turn.

**Tried:** the fix of [slow-cars-swing-feeder](slow-cars-swing-feeder.md) changed nothing here.

**Test:** the timed case of this name.
