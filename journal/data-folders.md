# Whose disk is this, and is it a backup?

## The problem

One coordinator came back on the `raft.log` of an earlier trial, with a higher term. It won the election. The other two saw a leader
that contradicted them, concluded that they had lost more than they could bear, and wiped themselves. The trial's setpoint of -1 went to the fleet.

And a cluster whose folders were all put back from a backup armed a disarmed region, and honoured a revoked token, without a word.

## Naming

The name is an empty file's *name*. A file with contents can be torn or corrupt, and would need rules for that, while a gateway
with a damaged disk must still start. A folder into which another was copied has two names, and is refused for free. The name is written
before any other file is created, so it also comes back after somebody has emptied the folder of a running node.

The cluster's name had to be known to nodes whose secrets an older `init` wrote. They all have the link authority, so the name is the
hash of that, frozen in the root keys before the next rotation.

The failing check copied `raft.log` alone, so the log names the cluster too. Logs of format 1 don't, but each has the microsecond at which
its cluster was formed. Raft's calls now carry that, and it also separates two clusters that were formed with the same keys. The trap is a
founding entry that was never committed, so it counts only on a disk that has been in a majority.

A gateway's released folder has nothing to go by. A flag in the config of new clusters would have been enough for those, but not for an
upgraded one. So the coordinators remember who has not been heard since the upgrade, and only those may adopt.

## Noticing a restore

To the cluster, a restore of everything looks like a power cut that began when the backup was taken.

| Option | Why not |
|---|---|
| A `restore` subcommand or marker | Serves only the operator who has read the manual |
| Start stopped after any long power cut | The grid needs control most after a blackout, and a backup can be a minute old |
| Ask the devices for their highest epoch | Epochs move only at takeovers |
| Compare with the gateways' newest readings | They are restored too |
| The file's inode and birth time | `cp` over an existing file keeps both |
| **The file's ctime against the time in its last record** | Chosen. No tool can set a ctime |

It errs on the safe side after a `chown` or a move of all disks, and misses snapshots below the file system. For those, `touch` is the marker.

## Format 2

The types of format 1 are frozen, and converted by field name through CBOR, so a new field needs only a default. Hand-written conversions
would have made that file a place that every change must edit.

Entries are harder than snapshots: they are replayed by today's code, and each coordinator has its snapshot at another index. Freezing the old
state machine too would have cost about 600 lines. Instead new refusals apply only after the first boot of the new release is in the log, and
new fields are derived at that same entry on every coordinator.

With 4 million scattered ids, a log of 100 MB, a coordinator's first start took 3.8 s of CPU and 730 MB, and its second 1.6 s and 360 MB.
