# console-hides-feeders-at-risk

Found by an outside test of 0.6.0.

**Showed:** of seven feeders at risk, the banner named four. "Worst feeders" ranked a silent one as 0%, and left a state blank at -161%.

**Cause:** the table and the heat map ignored `marked_loads`.

**Fix:** the table lists up to 100 such feeders first, the map marks all, and the alarm's tooltip names all.

**Test:** `crates/aggregator/console/test/truth.test.js`.
