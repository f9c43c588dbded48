# windows-late

**Found by** drills on an idle machine, in 0.3.0.

**Showed:** the audit of three drills with faults. Windows were first published 1.02 to 1.76 s after their end, against 1 s.

| Cause | Fix | Test |
|---|---|---|
| When a region's last owner died, the stream left out its next three or four windows. It held back all up to the *time* of that owner's last answer, so that no revision would fall | It holds back only up to the last *window* that it has given (`sources.rs`) | `the_next_window_is_not_held_back_when_the_last_owner_dies` |
| A live event waited for a dead owner until the map had it down, and for a second opinion for 300 ms, however late it was. All regions waited | An event is due 850 ms after its window's end. Then any answer will do, and a silent owner's region is sent as unknown (`asking.rs`) | `no_dead_owner_and_no_second_opinion_makes_a_live_event_late` |
| After a blackout, the drill's own watcher asked for the windows that it had missed after each event, and read no event meanwhile. Each refusal took 300 ms, so it fell behind the stream | It asks on another thread | The drills `seal-not-saved` and `faults-during-recovery` |

The tests use the new code's calls. The first two causes were seen in the record of `owners-die-in-handover`.

**Cost:** a region whose owner stalls for 200 ms at the wrong moment is sent as `stale` and empty, and revised by the next event.

**Left:** an owner that answers its probes is awaited, so a stream through an aggregator that is far from the owners is as late as that link.
