# Verdict on the tests that changed in 0.6

A second reader, who wrote none of the changes, compared every test, judge, harness and model that was changed or deleted since 0.5.1 with the `0.6-*` lists. That includes the unit tests inside the sources.
Only the tests under "Restored" were run. The rest was read.

**Most are as strict or stricter.** The drills, their judges, the planted bugs and the bounds of known issues are unchanged. The simulation's oracle gives up its checks only in the new stories, whose own book demands that each acked reading
comes once under its device, or lies in a named loss. No case that had to pass is now expected to fail.

## Looser, as a price that was chosen with the design

- Gateways without their disks, and a restore with two gateways missing, ack nothing. Last copies are given up only with `use-this-disk`.
- Beside tripped inverters a feeder stays overloaded, and is marked. A mostly offline one does so for 6.5 s.
- A pushed feeder dips when devices join. A step just as 70% of the meters go off takes up to 0.2 s.
- A large park needs a rating, and a lower quorum needs an order.

## Looser than the price that was chosen

| What | Chosen | Now |
|---|---|---|
| A step just as most meters go off | 192 ms at 70% | 212 ms at 70%, and [2.1 s from 75% on](../bugs/stall-leaves-liars-alone.md), where 0.5.1 took 60 ms. No test had demanded the latter |
| The dip when devices join | To 11%, for 0.75 s | To 9% for 0.8 s. To 3% for 1 s if the newcomers are unheard, and to 4% for 2.9 s if the earlier devices are |

Both are on the safe side, stated in the manual, and bounded by tests.

## Restored

| Test | Had become | Now |
|---|---|---|
| Seven cases of rebuilds, `read-only-disk-keeps-gateway-down`, and the control of `refused-reading-counts` | `wipe` gave them `use-this-disk`, though the manual has no such step there | They rejoin unasked |
| `devices_that_start_or_arrive_…` | Any dip for 1.2 s. The longer one beside unheard devices had no bound | Depth and length are bounded, also in `their_dip_is_bounded_…` |
| `wrong-hour-stays-for-months` | "No jump" allowed 10 minutes | 1 s |
| A step as meters go off | Nothing between 50% and 70% | 60% has the old bounds |
| `relief_holds_while_a_new_gateway_…`, `devices_that_go_offline_before_a_new_gateway_…` | Deleted with the code that they called | Played in the closed loop |
| That no restart undoes the upgrade | Dropped, and in no list | `no_restart_undoes_the_upgrade_…` |

## The last changes

- `audit/outsider` keeps its checks. Its plan `away` now plays an empty disk both with the operator's file and without.
- `late-gateway-has-other-roster` crashes 13 s later, which makes it meet its bug each time. It is stricter.
- The control room's client now checks the answers' causes and is never replaced. It is stricter.
- An enrolment that was put off must still act under its id, and a mere copy of it must not.

## In no list, and harmless

- `steering/oversized.rs` judges 4 s after the first claims, not at once.
- `no_export_passes_for_whole_…` no longer demands that the refusal names the region.
- The test of 0.5.0's claims now reads those of 0.5.1.

## The new assumptions

| Assumption | Both worlds | No harm | Mark |
|---|---|---|---|
| Silent inverters, a mostly silent feeder, an unheard feeder | Yes, with equal orders | Yes | Yes |
| Newcomers beside a lost link | Yes | Yes | Once devices are silent |
| A moved device's welcome | One run, judged for both | Yes | None is needed |
| Liars in a stall | Yes | For stalls of up to 1 s | **None** |
| Outvoted survivors, a lost reply, a lost block in each log | Yes | Yes | Yes |
| A wrong hour | One run, since the clocks are the same | No jump | Yes |
| Going back on copies of old folders | Only under 0.6, where the nodes wait | Under 0.5 the loss stays | None is possible |
| An old snapshot or folder that no count disproves | **No test** | **Acked readings are lost** | **None** |

**The last row is not accepted as tested.** The [stories](../stories.md) were narrowed to avoid it, and the seeds that show it are kept nowhere. Memos with each log's length would show some of its forms, so it is not wholly undecidable.
