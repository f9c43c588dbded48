# Changed tests: slots and acks

Each was compared with its version in 0.4.0 by someone who didn't change it. The design is in [keep-both](../keep-both.md).

| Test | What changed, and why | Verdict |
|---|---|---|
| The simulation's oracle: acked readings | A slot may hold several readings. The excuses for a contested slot, an unknown twin and an unseen reading are gone | Stricter. Every acked reading must be on two disks, and every window's sums exact, `conflicts` included |
| The oracle: losses and `stale` | It allowed both for a contested slot | Stricter. It allows neither at the end |
| The oracle: refusals | A refusal needed another reading to have been sampled first. Now a disk must have had that one, or the window must have another interval | Stricter for slots. The second case is the product's rule |
| The oracle: a slot that gets a second reading | It was a failure unless the plan had an excuse. Now it is none | Looser, by design: both are kept and the window says so. A device that samples twice for a slot still fails, and `an_owner_refuses_a_second_reading_for_a_slot_that_it_has` demands no conflict in calm |
| `twins.rs`: a full disk, a pause, and four seeds | They demanded `contested == 0` | Looser, by design: 0.4 made a new owner wait so that it took no second reading. These runs may now end with a conflict, whose window has too much power and says so. Seeds, timing and load are the same |
| `twins.rs`: three `known_*` tests | They gate under new names | Stricter |
| `twins.rs`: a twin doesn't wait for a former copy | Deleted. It allowed one of six homes to wait | Stricter: `a_twin_waits_for_no_gateway_that_stays_away` allows none |
| `equal_sums.rs` | Moved into `twins.rs`, with the same plans | Stricter: some run must have a conflict |
| `store/tests/contests.rs` | It demanded that one reading is dropped and named. `conflicts.rs` demands both, in a union, a log, a file and the totals | The old demand is no longer promised |
| `store/tests/block.rs` | Garbage under a good checksum must decode in the order of window and slot, and no longer of whole rows. Fingerprints come from blocks of one row | Looser in that order alone, since a slot may have two planes |
| The gateway's tests of waits, votes and mixed intervals | Deleted with their code | No longer promised |

The commit that stops naming a window as withheld had no test. `a_drain_names_no_window_as_withheld` fails without it in 9 of 24 runs.
