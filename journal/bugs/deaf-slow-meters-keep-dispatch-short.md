# deaf-slow-meters-keep-dispatch-short

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** 16 of 40 batteries with meters of 2.5 s got no commands. A dispatch of 40 kW got 27 to 30 kW, and a reserve of 72 kW showed as 86 to 99.

**Cause and fix:** those of [deaf-slow-meters-hide-overload](deaf-slow-meters-hide-overload.md). It gets 40.0 kW, and the reserve is 72 kW.

**Tests:** the case, and `those_that_get_no_commands_are_not_taken_to_obey_between_their_readings`.
