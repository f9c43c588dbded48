# Changed tests: silent devices

These demanded that scattered dead devices be made up for while their tickets are good. [No controller can](../silent-devices.md) do that and be right for mute ones. The first five are in `crates/controller/tests/steering`, where `silence.rs` now demands the other half.

| Test | Demanded | Demands |
|---|---|---|
| `devices_that_return_do_not_add_to_a_dispatch` | Within 5% from 5 s after half went off | From 9.5 s after, when their tickets have ended, and never over 105%. Empty ones as before |
| `a_dispatch_is_met_again_soon_after_half_of_the_devices_are_back` | Within 2% from 12 s after, with tickets of 60 s | The same after their return. Before it, those that are off have tickets of 9 s |
| `nor_do_they_make_others_look_stopped_or_count_once_they_are_off` | The dispatch within 2% from 3.5 s after | The reserve within 2% by then, which is what shows who counts as stopped. And the dispatch by then, if one feeder of four has lost none |
| `those_that_stop_are_made_up_for_once_their_silence_shows_it`, renamed | The dispatch within 2% after 4 or 5 s | The reserve within 2% by then, and the dispatch once the tickets have ended. Until then the running devices' share, and never over 102% |
| `devices_that_return_give_only_their_share_of_the_relief` | No dip of the load, and under 0.5 s of overload after the return | The same, and for 870 too. With 930 offline it allows 0.8 s, since the feeder is still overloaded when they return. The order for 70 would feed in 2.8 times the limit if the 930 were only mute |
| The case `reserve-counts-room-kept-for-others` | A dispatch of 90% of the reserve gets 80% of that, while 30 of 50 devices are off and still counted | Full activation gets 90% of the reserve, not 72%. The dispatch gets 80% of the running devices' share at once, and the old 80% once the tickets have ended |
| Two tests of `crates/gateway/src/live` | A battery at a charge of 0 or 15 offers nothing on that side | It offers what its current report says. The old demand was [the bug](../bugs/nearly-full-batteries-double-dispatch.md) |
| `a_command_counts_exactly_the_tickets_for_which_its_push_is_sized` | Its returns had round 0 | The same demand, with round 100. Round 0 now means [a relay that has just started](../bugs/quick-restart-pushes-past-limit.md) |

The model's new gateway now keeps silent devices, as the real one does, and its returns count their rounds.

A tester read these, and found three replacements looser than they had to be. They were tightened to the above.
