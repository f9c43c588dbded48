# fast-meters-short-unmarked

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** 20 devices of 1 kW reported every 25 ms over a link that lost 40% for 8 s. 32 to 35 of 39 current windows had under 90% of the power, down to 10,875 W, and were not `partial`. 3 to 5 of 40 stayed so.

**Cause:** power is weighted by the time that each reading covers, but `partial` went by devices, and a device counts with any one reading.

| Option | Verdict |
|---|---|
| Scale each device's power up to its whole window | A guess, and the sums would no longer add up to the readings |
| `coverage` by time | It is defined as `devices` over `enrolled`, which programs and five checkers rely on. It would differ in every early revision of fast meters |
| **`partial` by time** | Chosen. It is set in all windows in which it was before, and now whenever `power_w` lacks over 10% of the devices' time |

**Cost:** `partial` can be true at a `coverage` of 0.9 or more. A drill's record has the new column `uncovered`, by which the judges check it. They are as strict as before wherever meters report every 200 ms.

**Test:** the case of this name.
