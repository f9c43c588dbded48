# Expected failures of steering that now pass

None demands less. Three names went on to what is left of their bugs.

| Expected failure | Its demand is now in | The name now has |
|---|---|---|
| `known_overload_ends_late_rarely` | `a_feeder_that_can_be_held_is_held_without_oscillating`, without its 0.4 s of grace, and ten later seeds | Devices that wait, under a long rise |
| `known_loops_miss_rarely` | The four seeds that missed | A feeder that is wholly unheard |
| `known_false_headroom_delays_full_order` | `empty_batteries_get_the_full_order_promptly` | The same without a push |
| `known_returning_device_counts_twice` | `one_that_returns_meanwhile_does`. The model's relay sums returning devices, as the real one does | |

CI plays 1,000 seeds, and no longer searches the other 9,000, which take over five minutes of a core. `SEEDS=10000` plays them.

Objections 1 and 4 of [the verdict](restored-tests-verdict.md#objections) are met by `so_they_do_for_ones_that_have_only_just_started` and `ones_that_hide_their_delay_keep_their_room_only_until_they_let_go`.
