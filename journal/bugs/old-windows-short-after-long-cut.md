# old-windows-short-after-long-cut

**Showed:** a tester of the core promises. An aggregator was cut off for over 11 minutes while a backlog was acked. For about a second after its return it served those windows short, and not `stale`.

**Cause:** a chunk is first saved 2 s after its end, and was graded `Open` then, although backlogs could add to it for 10 minutes more. History keeps the higher grade. Such a row was marked only
while its gateways were out of reach, and not until it had been counted again.

**Fix:** a row that is saved before it could be final is saved as `Stale`. Memory overrules that while it has the window. After that only a later write or a count raises it.

**Test:** `a_window_that_was_saved_young_is_stale_until_it_is_counted_again`, which failed before.

**Cost:** after an outage of over 10 minutes, the 10 minutes before it are refused or `stale` until they are counted, and stay so if retention has deleted their readings by then.

**Left:** rows that 0.3 saved young keep their grade until they are counted, which the first start does.

## The cut of a whole site

**Cause:** the site's aggregator counted those chunks again from the site's own gateways, by the catalogue from before the cut. That knew nothing of the gateways to which the feeders had moved, so the rows were saved as whole.

**Fix:** unsealed time is counted only by a catalogue that is known to have been the newest after that time passed the horizon. That takes the dated word of most coordinators (`aggregator/src/currency.rs`).

**Tests:** `a_gateway_that_was_cut_off_together_with_the_aggregator_vouches_for_nothing`, which failed before, and the tester's case.

**Cost:** without a majority of coordinators, unsealed windows that left memory `stale` stay so until it is back.

**Failed:** counting only while a leader is in sight and the catalogue is the newest that was heard of. Probably one coordinator's word was enough for that, and the site's own names a leader as soon as the cut ends.

## A shorter cut

By reading, a backlog that was missed in a cut of over 30 s could have left the gateways' ledgers while the aggregator still held its window, which then passed for whole for up to 20 s.
A refill now vouches only for what the ledgers have (`feed.rs`). The test is `a_backlog_that_was_missed_and_has_left_the_ledgers_is_stale_until_it_is_counted_again`, which failed before.
