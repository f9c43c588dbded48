# Overload in the deterministic simulation

## The problem

On real processes, gateways at 45% of their capacity never recovered from a common pause of 10 s. Tens of thousands of seeds had not seen it,
because no simulated gateway had ever been busy: work took no time, and the simulation told the gateway on every tick that it had rested. Drills
could show it, but each takes minutes on cores of its own, and two runs of one drill ended at 14% and 90% of the readings acked.

## The model

The driver's scheduling became `Turns`, which driver and simulation both run. Each piece of work moves the thread's clock on by its cost, and what
it sends leaves when true time has got there. A gateway has one core, which its busy threads share evenly.

| Work | ns | Source |
|---|---|---|
| A live reading: receive 30, open 105, commit 107, copy 10, half an ack 43 | 295 | The sum is measured. The split follows a profile |
| Searching the log for a duplicate | 1,000 | Measured |
| Uniting a reading | 20 | Measured at 4 to 17 for format 4. The first table below had my guess of 300 for format 3 |
| A route | 300 | Estimated |

600 devices stand for about a million, so each cost is multiplied by one or two thousand. A row takes about 10 CPU-seconds.

Three options for the costs were weighed. Real thread time would not replay. Hooks in the gateway's code would put the model into the product.
So the simulation charges for what crosses the boundary, and reads three of the gateway's counters for the rest.

## It fails on the code as it was

Seed 1, with the placement, credit and uniting of 0.4. "Never" means within the 30 to 50 s that were watched.

| Trouble | Gateways, load | Live readings acked again | Backlog at the end | Owners moved |
|---|---|---|---|---|
| None | 3, 90% | Always | None | 0 |
| All pause for 10 s | 3, 20% | Never | 19 s | 115 |
| | 3, 45% | Never | 37 s | 115 |
| | 3, 70% | Never | 51 s | 125 |
| One dies | 3, 30% | After 1.4 s | None | 10 |
| | 4, 64% | Never | 3.9 s | 10 |
| Tenfold flood, once or twice | 3, 70% | After 0.4 s | None | 0 |
| Rolling restart | 3, 45% | Never | 45 s | 100 |
| | 6, 70% | Never | 86 s | 194 |

That is what real processes had shown, on the first run and without tuning: the pause, the lost gateway and the restart collapse. Floods of
duplicates did not collapse here, where slowed real cores did in one run of two. The model's sockets don't lose acks, and its relays never fill.

It also showed something new. When a lost site *returned*, its gateways offered their last span, the holders fetched and united it, and a cluster
at 60% collapsed. Format 4 ended that: equal spans are no longer fetched, and uniting is far cheaper.

## Each change's gain

Seconds until live readings are acked again, and until the backlog has gone. Each row has all changes above it, and is one run.

| Change | Pause, 45% | Pause, 70% | One of 4 dies, 64% | Restart, 45% |
|---|---|---|---|---|
| Keeping both readings of a slot, and uniting not counted as disk time | Never | Never | Never | Never |
| [Calm placement](calm-placement.md) | 2.4, 13.2 | 33.6, 42.6 | Never | Never |
| Cheaper uniting (50 ns), and acks first | | 33.6, 42.8 | Never | 23.8, 29.6 |
| Retries in batches, and a credit down to a quarter | 2.0, 20.8 | 2.6, 45.6 | Never | 15.6, 21.8 |
| A credit that is steered to 88% busy (and uniting at 20 ns) | 2.2, 15.0 | 3.0, 45.2 | 20.0, 30.6 | 9.6, 21.4 |
| Three aids to a restart, and a sharper cut of the credit | 2.0, 15.0 | 2.6, 44.2 | 26.8, 45.8 | 5.6, 11.8 |
| The target | 3, 13.3 | 3, 32.5 | 3, 6 | 3, 4 |

The old credit doubled or fell in every beat of 50 ms, while devices hear of it after half a second. It swung between its bounds, and the gateways
were 70% busy on average with a backlog waiting. The new one corrects 1.5 times its error in a second.

A pause of 60 s at 70% moves nothing. Live readings are acked again after 6.6 s, and the backlog has gone after 247 s, against a target of 178.

## What failed

The commit "Try strict classes in a gateway's budget, and three aids to a restart" has these switches.

- **Shedding the backlog whenever datagrams queue, and one round of repair a beat while busy.** I expected strict classes to protect live readings. With both, they were
  acked again after 2.8 s instead of 2.2 at 45%, after 4.6 instead of 3.0 at 70%, and after 25 instead of 20 with a gateway lost. A duplicate is acked only once both holders agree on its
  window, so slower repair keeps duplicates coming, and each costs a search. Duplicates must get cheap before repair can go last.
- **Pages of one block,** to make a page as much work as a real one. With seconds of history only one or two fetches run, so copies took far longer
  than real ones would. Whole pages make repair too bursty instead. They stay, since they need no special case.

## Left

- A reading in a batch is charged a whole decryption, so the model drains somewhat too slowly. That is part of the gap at 70%.
- The gateway still has its rests between searches, and its fixed ceiling of 2.5 million old readings a second.
- Logs have seconds of history, where real new copies fetch ten minutes. Relays, sealing and links have no costs.
- The figures move with any change of timing. After later changes elsewhere, the lost gateway at 64% took 47 s, and the restart at 30% drained after 2.6 to 5.6 s in three seeds, against 3.3.
  Of the rows that gate on seed 1, the pause missed its time to drain by 0.3 s on seed 3, and the hot feeders came to rest 1.4 s late on seed 2.
