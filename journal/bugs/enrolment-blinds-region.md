# enrolment-blinds-region

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** when 240,000 devices were enrolled into a region of 8,000 running ones, three to five steps in a row took 122 to 456 ms, or were missed.

**Cause:** an enrolment changes every rank at once. Relays dropped the votes of members that now had the last rank, and the controller those beyond its quota. Their rows stayed in the polls as missing, for up to 1.9 s.

**Fix:** a relay passes on a voter's first vote after a change of the roster, whatever its rank. The controller no longer counts a row that is beyond the quota as present, so its next census drops such rows and makes a new schedule.
An enrolment also used to erase every feeder's dissent and weight. Feeders now keep those.

In the model, the slowest step after 240,000 or a million new devices takes 60 ms, 0.25 s after the enrolment, when the quota has yet to rise.

**Not built:** taking a former member's votes for as long as it sends them. A liar could then stay on the panel for good.

**Tests:** `an_enrolment_that_changes_the_ranks_holds_no_step_back`, `a_member_that_an_enrolment_takes_off_the_panel_is_passed_on_once_more`, and the case.
