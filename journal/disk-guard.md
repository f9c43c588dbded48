# A voter that returns with a bad disk

## The problem

Raft assumes that a disk keeps what it was given. openraft's FAQ ("Can I wipe out the data of ONE node") shows a committed
entry being lost when it doesn't, and says that by default the leader panics. Its `allow_log_reversion` removes the panic and
adds no safety. An old disk is the hard case, since it looks valid.

Two demands pull against each other. After a power cut, a bare majority must serve within 2 s. Yet "B with its own disk,
beside C" can't be told from "B with an old disk, beside a C that had been cut off".

## Options

| Option | Why not, or why |
|---|---|
| A new id for each emptied disk | Needs an operator or a change of members for each fault, and does nothing for an old disk |
| Every start waits for all other voters | Safe, but with one machine gone for good, the next restart stops the cluster |
| Trust a disk that looks whole | Loses entries and reuses epochs in the case above |
| **Ask the others, call the rest of the cluster as witnesses, and make epochs safe without any disk** | Chosen |

A map's version is the index of the log entry that made it, and every node's heartbeat carries it. So every gateway, relay,
controller and aggregator is a free witness of how long the log once was, and a starting voter refuses any shorter log.
Epochs have a second bound, the cluster's age in milliseconds, which no disk can take back.

Each was taken out once. Without the witnesses, both "does not help a stale one to lead" tests lose an acked order. Without
the age, `even_old_disks_everywhere_reuse_no_epoch` fails. At first it passed anyway, since the boots after the blackout
reserved as many epochs as were forgotten; it now forgets more.

That first left a hole: an old disk, a stale second voter, an absent third, and a power cut of every witness lost confirmed
orders, such as an emergency stop. Witnesses with disks would close it, but would also block for good a cluster whose
coordinators were all restored. Instead each coordinator saves, twice a second, when it was last in a working majority. Disks
that lost power together agree on that, and a backup doesn't, unless it was taken just as the other voter went away. The price:
after staggered failures and then a blackout, a bare majority waits for the third, or for an operator.

An operator who overrules the guard may be wrong. If the third was only cut off, it has applied entries that the new leader lacks.
Each call is therefore checked for an entry of a later leader at an index already applied. On finding
one, the coordinator wipes its log and catches up.

## One file

The log, vote, snapshot and time mark are records in one file, which is rewritten and renamed at each snapshot. Any prefix
is then an earlier state of the whole coordinator, so torn and corrupt disks are just old ones. With separate files, a vote could
be older than its log. An embedded database was not used, because all storage must pass through `Disk`, where drills cut the power.
The store passes openraft's own storage suite.

## What the tests found

Both were guessed from the configuration's documentation, and then shown by a test that never got an answer in 20 s.

1. **A leader that sends but can't hear** kept its followers from electing, and committed nothing. Pre-vote doesn't help.
   `quorum_loss_probe_interval`, which is off by default, makes it fall silent.
2. **A voter with a 700 ms fsync** never elected anyone: the call gave up at openraft's suggested 150 ms, and each new term
   queued another fsync. Votes now wait 3 s, and an open election is left alone for 2 s.

## Time to the first lease

`cargo test --release -p nordlicht-coordinator -- --ignored --nocapture restarts`, on a busy, shared machine. Least / median / most of 10, in ms from the start of the processes.

| A new cluster | After a blackout | After a blackout, two of three |
|---|---|---|
| 587 / 686 / 773 | 429 / 638 / 756 | 829 / 997 / 1,135 |

These figures are from before a blackout included the wait for the devices' time (`cluster-time.md`), which is 400 ms where no
device runs. The 401 ms of sitting out run alongside the election. A bare majority also waits 250 ms for the third.

## Sources

openraft 0.10.2: `src/docs/faq/07-troubleshooting/04-wipe-node-data.md`, `src/config/config.rs`, `src/engine/engine_impl.rs`,
and the storage and network traits.
