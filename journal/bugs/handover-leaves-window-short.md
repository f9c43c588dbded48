# handover-leaves-window-short

**Found by** a tester of the fix of [acked-reading-not-in-window](acked-reading-not-in-window.md).

**Showed:** a feeder's owner was restarted in good order. A window that was asked for after 19 of its readings had been acked counted 4, and was not `stale`.

**Promise:** api.md, "A window that is neither `stale` nor `final` has every reading that was acked before you asked for its time range."

**Cause:** while marks differ, a gateway acks without publishing, and names such a window only after 1 s. A question waited for that, but not for a gateway that the map had as down, as it has one that is stopping.
Nor did it wait for a former owner, which compares nothing and so never said that it might be withholding.

**Fix:** a question waits for every gateway that the region depends on, until it has spoken or its silence has marked the windows. A gateway counts as parting until it has published or named all its acks, and a parting one is given that second too.

**Wrong guess:** that it would take a new kind of message. The stream's `parting` already says it, and 0.5.0 sends that too.

**Cost:** a question about the last ten minutes takes 1 s longer during any move of a region's feeder, and up to 1.5 s after one of its gateways has stopped.

**Tests:** the case `handover-leaves-window-short`, and `and_for_one_that_is_marked_as_down_while_it_hands_over`. Every seed of the simulation now holds each view against the acks before the questions that it would answer.
Without the fix, 6 of the seeds 1000 to 1399 failed that. With it, none of 1,000 did.
