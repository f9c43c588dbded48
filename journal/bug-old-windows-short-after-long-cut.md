# old-windows-short-after-long-cut

**Showed:** a tester of the core promises. An aggregator was cut off for over 11 minutes while a backlog was acked. For about a second after its return it served those windows short, and not `stale`.

**Cause:** a chunk is first saved 2 s after its end, and was graded `Open` then, although backlogs could add to it for 10 minutes more. History keeps the higher grade. Such a row was marked only
while its gateways were out of reach, and not until it had been counted again.

**Fix:** a row that is saved before it could be final is saved as `Stale`. Memory overrules that while it has the window. After that only a later write or a count raises it.

**Test:** `a_window_that_was_saved_young_is_stale_until_it_is_counted_again`, which failed before.

**Cost:** after an outage of over 10 minutes, the 10 minutes before it are refused or `stale` until they are counted, and stay so if retention has deleted their readings by then.

**Left:** rows that 0.3 saved young keep their grade until they are counted, which the first start does.

**Still open:** the tester's case fails for the cut of a whole site. For about 2 s after its end, some feeders' 1 s windows lack part of the backlog and are not `stale`. The cut of the aggregator alone is right now.

**Failed:** counting only while a leader is in sight and the catalogue is the newest, on the guess that the site's own gateways were asked by an old catalogue. The case failed alike, so that change was dropped. The cause is not known.
