# One test for sparing a node

**Problem.** `status --wait` asked whether each node looked well, and `site_losses` asked what would be left. Five bugs lay between the two: the wait passed, and the next restart ended all acks or commands.

**Chosen.** Both now ask `Rest`, in `aggregator/src/query/survival.rs`, which is the cluster without some nodes. The wait asks it for each single node, once every node looks well by itself.

Nobody knew whether two gateways that are not paired reach each other.

| Option | Why not |
|---|---|
| The reports' `unreachable` | It is empty a second after placement has parted the two |
| Aggregators or coordinators remember cuts | A roll restarts those too. A pair that was never tried stays unknown, and a healed one needs a timer |
| Refuse while one gateway is in every pair | With few or uneven feeders that is the healthy placement |
| Every gateway greets every other | It grows with the square of the servers |
| **Each greets two to either side, in the ring of their numbers** | Chosen. Up to five gateways, that is every pair |

**Cost.** A gateway sends up to four tiny messages every 0.75 s, on the lane that copies take. Gateways of 0.5.0 don't greet, so a cut between those can still pass.
