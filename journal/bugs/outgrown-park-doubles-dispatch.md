# outgrown-park-doubles-dispatch

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a park's output rose from 95 to 105 kW, past the default rating. A dispatch of -50 kW then got -129 kW for about 50 s, and the API said that it was met.

**Cause:** the park gets no new ticket, and obeys by its old one. The census moved its headroom to `departing`, which only bounded pushes. So the others were asked for the whole dispatch.

**Fix:** returns state such headroom as `outgrown`. Watts are divided by a `MayObey`, whose only constructor adds it. The aggregators count it as unheard, so the dispatch is unconfirmed while the park's part can't be measured.
The dispatch now gets 47 to 50 kW.

**Not all of `departing`:** that also has moved devices. Those drop their tickets with their welcome, and their old relays may never learn so. Counting them twice would cut every dispatch beside a move for up to a minute.
A moved device that loses its welcome says so in its next hello, and then counts in full.

**A bound:** the claim beyond the rating may be in a wrong unit. No ticket is worth more than twice the highest rating that the relay has known, so no more counts.

**A slip on the way:** for one round, the last load still showed the park as holding, and it counted twice. The dispatch dipped to 71%.

**Cost:** the claims of a return have six more numbers, and a return at most 56 covers in place of 60. While a relay of 0.6.0 has the feeder, the bug stays.

**Tests:** the case, `parks_that_outgrow_their_rating_keep_their_part_of_a_dispatch_until_their_tickets_end`, and a test of the relay's sums.
