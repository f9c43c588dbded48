# Verdict on the other tests that changed since 0.5.0

A model that wrote none of the changes compared these tests with their forms at 3783b093. It read them, and didn't run them.

**Most are as strict. There are four objections.**

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The old case `rollback-unnoticed` | No | **No.** See objection 1 |
| [`roll-dents-the-reserve` and `audit/roll`](rolls-from-0-5-0.md) | Yes, for 0.5.0, which refuses format 5 | The same with one binary, and going forward. The refusal is checked well. For the way back, see objection 2 |
| `audit/upgrade` | Yes, for 0.5.0, whose firmware must be served | Yes. It can no longer start from 0.4. Any command satisfies the old firmware, while the new one's is checked for its setpoint and epoch |
| [`nothing_is_sealed_after_a_restore_until_…`](tokens-await-every-memo.md) | Its set-up was: a token must not remove the gateway that may know of its revocation | **Not quite.** See objection 3 |
| `a_token_that_was_revoked_after_the_backup_…` | It is newer than 0.5.0. Its first form let two gateways of three suffice | Stricter |
| The case [`reserve-counts-room-kept-for-others`](silent-devices.md) | Yes. If 20 of 50 devices gave 80% of a dispatch, 30 mute ones would make it 200% | Stricter on the reserve. For the dispatch, see objection 4 |
| [`orders_reach_the_commands_survive_failover_and_enter_the_audit_log`](limit-in-an-event.md) | Its set-up was, if the load is as stated there | Yes. No assertion has changed, and the force is not its subject |

No list names these:

| Test | Change | Verdict |
|---|---|---|
| `the_last_hour_has_sixty_minutes_that_have_ended_…`, now `a_range_up_to_now_adjoins_…` | It demanded rounding down, which was [a bug](../bugs/quarter-billed-twice.md) | Accepted: three joins where there was one. But it pins no bound now, so rounding every range down would pass too |
| `a_command_counts_in_each_quarter_until_the_next_or_the_end_of_its_hold` | A carried command no longer says what is sold, which was [a bug](../bugs/unsold-quarter-settled.md) | As strict. Times and energies are the same |
| `a_feeder_that_can_be_held_is_held_without_oscillating` | Its body is a function | The same seeds and bounds |
| `sealing_an_old_log_keeps_every_reading_wherever_the_power_fails` | A thread for each disk | The same. A panic in any fails it |
| The lease's `dating`, `epochs`, `seeded` and `transcript` | Settings reach the grantor by a call of their own | The same |
| The test of file layouts in `crates/enrolment` | It compares rows and lines, and not the new field | The same |
| Unit tests in `steering/feeder.rs`, `member/fetch.rs` and `readings/plan.rs` | A new argument or field | The same |
| The test of sizes in `message/census.rs`, and `only_what_would_lift_a_later_halt_is_void` | More assertions or rows | Stricter |
| The console's `control-room.test.js` | It types values, where it filled them in | As strict |
| The steering model, the deterministic world and the cases' harness | New faults and options, which old tests don't use | The same |

## Objections

1. **The old `rollback-unnoticed` is lost once the new case of that name is added.** It demands that devices hold a stop through a rollback. The runner plays the first case of a name, which is the new one.
   And `known.py` now excuses any case whose bug the README lists. Rename the old one, and refuse two cases of one name.
2. **No roll tries the way back that is still promised.** The manual lets a node go back with an empty folder, and a coordinator keeps format 4 until all are upgraded.
   Stop a roll before the last coordinator, and take a coordinator and an emptied gateway back.
3. **The test of sealing can't tell the resume from the removal.** It would pass if the resume alone let sealing go on. Demand that `sealed_until` has not moved between the refused removal and the forced one.
4. **The case of the reserve orders no dispatch any more,** though a short dispatch was its symptom. Keep one: at least the running devices' share while the old tickets count, and the old 80% once they have ended.

## The earlier objections

| Verdict | Objection | Met? |
|---|---|---|
| [Dates](order-dates-verdict.md) | A tie is refused | **No.** The test still demands it, and [the regression](../bugs/lost-reply-refuses-next-order.md) is an open bug with a case |
| | No test of format 4 | Yes. `a_log_of_format_4_refuses_the_orders_that_0_5_did_and_no_others` has the old assertion |
| [Silent devices](silent-devices-verdict.md) | A return under tickets of 60 s | Yes, with the old time and tolerance |
| | No bound from 10 to 70 s | Yes: 98% of the running devices' share, and at most 102% |
| | 930 offline | Yes, with the old bound on the dip, and 0.8 s of overload |
| | Only quick devices in `silence.rs` | Yes: `no_part_is_moved_between_quick_and_slow_devices_that_all_obey` |
| [Restores](restores-verdict.md) | One `--force` overrides objections that were not named | Yes. The refusal names all, and a test demands that |
