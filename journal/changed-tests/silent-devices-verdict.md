# Second reading: silent devices

A model that didn't write the change compared every test in "Let what keeps a feeder's limit outlive its gateway, loads and roster" and "Size an order for all devices that may obey it"
with its old form. It read them, and didn't run them. The author's list is [silent-devices.md](silent-devices.md).

**The old demands were wrong.** Dead and mute devices send the same, so a test that has scattered dead ones made up for within 5 s demands an overshoot for mute ones.
**Three replacements give up more than that.**

| Test | Old one wrong | New one as strict |
|---|---|---|
| `devices_that_return_do_not_add_to_a_dispatch` | Yes | Yes. It waits only for the ticket, and adds a bound on the whole run |
| `a_dispatch_is_met_again_soon_after_half_of_the_devices_are_back` | Only its first half | **No.** It also demanded 2% within 1.5 s of a return *while the old tickets still count*. With tickets of 9 s none does. `silence.rs` plays that return, but allows 5 s. Keep the second half with tickets of 60 s too |
| `nor_do_they_make_others_look_stopped_or_count_once_they_are_off` | Yes, for `Off` | Yes. `Unheard` is as before, and the reserve has the old time and tolerance |
| `those_that_stop_are_made_up_for_once_their_silence_shows_it` | Yes | **No.** Nothing bounds the dispatch from 10 to 70 s, so 0% or 200% would pass. `silence.rs` has no slow meters. Demand the share of the devices that run, and at most 102% |
| `devices_that_return_give_only_their_share_of_the_relief` | At most in part | **No.** The list says that it demanded full relief while 930 are offline. It demanded no dip under 95%, and an overload of under 0.5 s after their *return*. The argument touches only the second. 930 offline should stay, with the bound on the dip, and a stated one on the overload |
| Two tests of `crates/gateway/src/live` | Yes | Yes. An outdated report still offers nothing at the end of the charge |
| `a_command_counts_exactly_the_tickets_for_which_its_push_is_sized` | Its round was arbitrary | Yes |

The list doesn't name these:

| Test | Change | Verdict |
|---|---|---|
| `the_largest_loads_fit_a_datagram`, renamed | Has the trailer, and reads it back | Stricter |
| `a_feeder_that_all_devices_have_left_is_not_limited`, `held_ffr_is_signed_anew_as_the_frequency_recovers_and_a_successor_goes_on_with_it`, `relief_holds_while_a_new_gateway_has_yet_to_hear_a_few` | A new field or argument | The same |
| The two older tests with `new_gateway_s` | The model's new gateway keeps silent devices | The same, since neither has a device that was heard and then fell silent |

One gap is in the new tests. `silence.rs` has only batteries that follow at once, so it can't show what moving a feeder's part does to [slower devices](../bugs/spared-heat-pumps-swing-dispatch.md).
