# slow-meters-late

**Open.** Not reached.

**Found by** random scenarios, of which 13 in 200 were late for it.

**Showed:** with 40% of meters that average or hold, a step takes 100 to 140 ms. With 45% that stay at the old frequency, it may never be followed.

**Cause:** such meters count against a step (`estimator/rule.rs`), since they look just like honest ones beside a minority of liars. So the step needs far more votes.

**Not tried:** noting which members followed the last proven moves late, and letting those abstain as frozen ones do. That would help from the second event on.

**Test:** `known_slow_meters_late`.
