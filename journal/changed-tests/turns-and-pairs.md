# Changed tests: turns, resting members and sealing by pairs

Each was compared with its form at b798bb20 by a reader who had not changed it. The verdicts are from the code, unless they name a run.

## Commands

| Test | Change | Verdict |
|---|---|---|
| The simulation's oracle for a lone fault (seed 20656) | A direct device may lack one renewal if a relay is mute | **Looser,** by [design](../direct-devices.md). The excuse covered the whole run, and now ends with the fault. Changes, bundled devices and the ban on reverting are as before |
| `known_direct_devices_lag_swings` | An ordinary test, by device | **Another measure.** It bounded the gap in a region's copies by 60 ms. Each device's command may now be 85 ms old, link included, which is stricter about starving. A large relay's second copies may be 1.1 s old |
| Two tests of the cursor, and two of the pace | Moved to `fan_out.rs` | **As strict.** They judge arrival times, and 24 ms, 48 ms and the queue of 1,000 stay |
| Four timing tests of the estimator | Played with and without rest | **Looser** by 3 to 15 ms while members rest, which is a large region's usual state. The old limits hold without rest |
| The estimator's tests of liars | Large regions start with a calm prelude | The same demands. Liars that start later now meet resting members, and no longer wakeful ones |
| `known_site_loss_late` | Deleted, and one moment joins the gating test at 100 ms | **Stricter** in the limit, and narrower: it played eleven moments |
| The relay's census | Its devices look at the first 24 rolls | **As strict.** None had a ticket of 120 s, so a variant now has those |
| The device that never votes | It first tells its kind of meter | **As strict** |
| The console's hanging resume | The second aggregator is blocked | **As strict** for the paused one. It left the page's new way round untested, so a new test lets the resume reach the other after a stop, and demands a 412 |

## Gateways and history

| Test | Change | Verdict |
|---|---|---|
| Two cases of a deaf gateway | 2.5 s from the onset, not 1.5 | **Looser** as written. Real devices join only after 1 s without an ack, which the old test left out, and 1.5 s from the first join stays |
| The outside check's `finalised` | A period is due 1,090 s after its end, not 640 | **Looser,** and so is the promise: sealing is paced. After a blackout the bound is the same |
| Its `timely` | 2.3 s in place of 1.5 while any region has live batches | **As strict** without batches |
| `late.txt` | The first wait is 30 s, not 10 | **Looser.** Partners wait for an absent holder until the file is due |
| `late.txt`, `repair.txt`: losses in logs | Feeder 3 in place of 3 and 7. Feeders 2 and 8 in place of none | Both scripts destroy two disks. The lines changed with fixed partners, which pair other gateways. They are recorded output, and were not derived anew |
| The scripted disk | It fails a supplement whose compared file is being deleted, where it panicked | **Looser** for that race alone |
| `late_holder.rs` | A third, earlier fault | **As strict.** Some run must still await a holder, and none may supplement |
| Placements of earlier releases | Played as format 3 | **As strict,** with the same digests |
| `known_stale_outlasts_blackout` | An ordinary test | **Stricter** |
| `a_run_of_orders_whose_maps_…` | Its first half is gone | Words no longer name a map, so it can't be expressed |
| `an_owner_that_is_cut_off_…` | It checks the first doubted window | **Narrower.** It no longer checks the mark |
| The simulated gateway's nap | A message ends it | So it does in the driver |

## The rig

No delay or loss of a link, no meter, no flood, no allowance of the judge and no earlier scenario has changed.

| Change | Verdict |
|---|---|
| Renewals may wait around a step, and a lower quota counts as a renewal | **Kinder by the simulator's own lag** for those commands. One that changes the response is still applied on the real clock |
| A batched reading is recorded as if sent at once | **No kinder** |
| Devices that apply a command alike are recorded together | **No kinder.** A property test compares the records |
| On crowded cores, a direct fleet's relays rank last | Harder for commands, and **kinder to gateways.** Such runs don't compare with earlier ones |
| `drills/overload/play` sizes the fleet by trial | The load is the one that the scenario names, so compare the fleets too |

## What a reading of the path of commands found

- **Relays disagreed behind some NATs, since fixed.** Each chose a device's first relay by the address that it saw. If a NAT gives each relay another port, both took themselves for the second for a quarter of the devices.
  At a large relay those would follow a ramp up to 1 s late. The seat now decides. Neither simulation has such a NAT.
- **The step of 5.2 s in `direct-large` is still unexplained.** It was the last in the report, so by that order the return to 50 Hz, 4 s after the loss. The deterministic simulation played that shape with 1,800 direct devices on 12 and 24 relays,
  each with and without acks. The worst step took 80 ms. That points to load, but proves nothing.
- No wrong order and no reversion was found in tickets of 120 s, the greeting rule, resting members or split commands.
