# Turns that follow the link, and 32 sockets

No limit, seed or workload of the simulation has changed. Its gateway now tells the state machine when its one queue overflows, as it did before the revert. It drops nothing for its age.

| Test | Change | Why |
|---|---|---|
| `a_lone_device_gets_the_most_credit_and_a_whole_feeder_never_does` | Replaced by `the_credit_doubles_once_it_has_been_tried_and_outlasts_the_last_batch` and `the_credit_rises_no_further_than_the_feeders_link_carries` | A whole feeder may now get 32, **by design.** The bound on its bytes is what its link has carried |
| `a_lone_devices_credit_is_not_given_to_all_after_a_pause_or_once_all_use_it` | Keeps only the pause | The same |
| Two further tests of `turn.rs` | They expect a doubled credit after a turn | The same |
| `sockets.rs` | As before the revert, with 32 sockets | |
| `drills/overload/floods` | Ten times the devices send for 64 s, not 16 | Each of 32 sockets has to be the first once. A feeder may thus wait longer before it counts as starved |

**A second reader's verdict on the 64 s: looser in one respect, and it stands.** A feeder is starved if none of its readings is acked on time in the whole run.

- **Looser.** A feeder may now go unserved for about 55 s, where 16 were the most. That is what the design does: 32 sockets are first for 2 s each, and about five are served at a time. The demand is "not for good", and devices keep readings for 600 s. The manual states the wait.
- **No kinder to goodput.** The first 3 s never counted, so a longer run dilutes no bad start. It could hide a bad spell in its mean, so the summary now has the flood's worst second too.
- **Stricter for memory and recovery,** which follow a flood that is four times as long.

The new tests were written after the code, and were not seen to fail without it.
