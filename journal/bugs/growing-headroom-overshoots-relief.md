# growing-headroom-overshoots-relief

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** ten inverters' output doubled, and their relieved feeder fell to 28 to 42% of its limit for up to 2.2 s, at 9 of 12 rises. 0.5.1 does the same.

**Cause and fix:** those of [growing-headroom-overshoots-dispatch](growing-headroom-overshoots-dispatch.md). At four rises the feeder fell to 79 to 97%, and was under 80% for at most 0.2 s.

**Tests:** the case, and `headroom_that_is_reported_before_it_has_a_ticket_is_not_taken_for_weakness`.
