# Changed tests: repeated acks, the budget and a gateway's return

A second reading. The simulation's oracle and kept seeds, and the scenarios of the existing drills, are unchanged.

## Acks

| Test | Change | Verdict |
|---|---|---|
| Five tests of searches and of doubled acks | Deleted with their code | **As strict.** Disputes and recalls have their own, with a bound on their room |
| The intake's tests of duplicates and twins | They expect a summary first, and a named verdict at the next retry | **As strict** in what is acked: each checks the fingerprint, and that a window which differs gets neither. A twin's backlog is refused one retry later |
| `one_devices_replays_do_not_crowd_out_anothers_duplicate` | Readings of 6 s, where they were 1.2 | **As strict.** A live ack settles younger ones, which has its own test |
| The device's `resends_the_same_bytes` | An ack comes first | **No longer promised:** a route alone causes no retry |
| The device's pace of a backlog | Batches of 16, over 64 windows | **As strict,** with the same rates |
| The cost model | 20 ns for each reading that a recall decodes, for 1 µs a duplicate | **Follows the code.** It is the figure for uniting a reading, which also decodes it |

## Budget and placement

| Test | Change | Verdict |
|---|---|---|
| A pause of all gateways | 70% load, where it was 30 | **Stricter** |
| A rolling restart | Must recover wholly, with exactly two moves a feeder | **Stricter** |
| `known_worst_day_collapses` | Three rows pass, and are gone | **Stricter.** Each row now has both bounds. The pause at 45% is no longer played |
| `a_device_that_ignores_its_credit_loses_only_its_own_old_readings` | Replaced by a test of the feeder's ration | **Looser.** While a gateway has no spare time, such a device can take the ration of its feeder, and so hold up its neighbours' backlogs. Their live readings don't suffer |
| The tests of a hurried intake | Replaced by one of each class | **As strict** |
| A mute gateway | All of a feeder's devices join, where a few hundred did | **Looser.** A gateway that only a minority can't hear keeps its feeders. That is what stops old firmware from moving them. One feeder that is cut off still goes to its copy |
| `nothing_moves_by_choice_while_backlogs_drain` | The half about a gateway that returns is reversed | **No longer promised.** The other half is unchanged |
| `congestion_does_not_pile_every_feeder_on_a_gateway_that_returns` | 160 moves, where there were none | **Looser,** by exactly the copies that go home. The bound on its share is the same |
| Relief, and a saturated partner | Heirs may reach 90%, where it was 80 | **Looser** by that design. The counts of moves are the same |
| `late.txt`, `repair.txt`, `restart.txt` | Other holders | **As strict.** No file has fewer holders, and `late.txt` loses one feeder less |
| The cost model | A slot's first reading is no longer counted as opened twice | **Kinder** by a few percent, through a mended counter |
