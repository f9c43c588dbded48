# damaged-logs-name-false-loss

**Open.** The manual listed it as a limit.

**Shows:** a power cut flips one bit in each of a feeder's logs, and ruins their running indexes. All 76 acked readings could be read, and a loss named all 76.

**Cause:** without an index the damage [can't be placed](false-loss.md#what-cant-be-known), so each gateway leaves its whole tenure. Comparing the two logs could prove that nothing is lost.

**Test:** the case `damaged-logs-name-false-loss`. `false-loss` demands only that the loss is not called sure.
