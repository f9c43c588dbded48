# handover-leaves-window-short

**Open.** The fix of [acked-reading-not-in-window](acked-reading-not-in-window.md) leaves it. It is no regression.

**Found by** a tester of that fix.

**Showed:** a feeder's owner was restarted in good order. A window that was asked for after 19 of its readings had been acked counted 4, and was not `stale`. Three more runs had a window that lacked one or two.
It also showed once as a gateway got its feeders back after a cut from the coordinators.

**Promise:** api.md, "A window that is neither `stale` nor `final` has every reading that was acked before you asked for its time range."

**Cause,** by reading and not by a trace: the request waits for each gateway's next word, but that word doesn't cover all that the gateway has acked. While two gateways take a feeder's readings, their marks differ, and `complete_batch` acks without publishing.
`Withheld::name` in `gateway/src/feeder/withheld.rs` names such a window only after 1 s.

A second way in was not shown: `Feeds::unmarked_silence` doesn't wait for a gateway that the map has as down, though that may still ack.

**Left to try:** naming such windows at once would mark every drain, which `a_drain_names_no_window_as_withheld` forbids. So the request has to wait instead. That takes a new kind of message, in which a gateway says
since when it has acks that it has not published.

**Wrong guesses:** that a backlog which is acked just after the copy's death would show it. Six tries didn't.

**Test:** the case `handover-leaves-window-short`. It is a race, which showed in four runs of four.
