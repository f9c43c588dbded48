# A review by reading

The wire, device and gateway code was read against the five promises, and the runtime, store and Raft storage
against what their libraries and system calls promise. The faults below were found by reading, and most were
never reproduced: each needs a sequence or an age that no drill had.

## Devices and gateways

All but the last were changed in 216fd74.

| Fault | Sequence |
|---|---|
| An acked reading stays on one disk, and out of its window | Both holders are replaced. The old owner lands one more commit on the old copy, which plans an offer and lists its log *before* that block is committed. The old owner dies |
| A reading counts twice | A gateway with an old roster saves a moved device's reading on its old seat. The ack is lost, and the next gateway answers "moved" before it looks for a duplicate |
| A device is refused until it reboots | It is revoked and enrolled again. Only "moved" made it take a new seat |
| A replayed welcome stops a device for up to 30 s | It was valid any number of times, and a clock that had drifted ahead was reset to the replay's time |
| One relay with an old roster reverts a device at each greeting | Its "not enrolled" erased the order, the fence and the other relay's bound |
| A failover floods the copy, once a cluster is 10 minutes old | Every commit repeated up to 3,200 marks a feeder until one was answered: an estimated 54 MB/s for 340 feeders |
| Recorded or forged joins steer placement, or crowd out real ones | One join a feeder counted as its devices leaving, and a feeder's share was spent before the tag was checked |
| Damaged blocks wait for the hourly round | The partner had no map yet when it was told, or restarted while offering |
| Offers never get past their first step | With a round trip over 500 ms, each answer named a step that had been replaced |
| Forged frames count as a feeder's load | Left so: they cost the gateway as much as real ones |

No nonce that repeats with another text was found, no panic or overflow from a device's bytes, and no ack before
two fsyncs.

## Libraries and system calls

Two mismatches. Certificates began in 1975, the default of rcgen, so rustls would have kept a node whose wall
clock starts in 1970 out of the cluster. They now begin in 1970.

And a coordinator took any error in reading `raft.log` for damage, started empty, and renamed a new file
over the old. A restore with the wrong owner on all three would have erased the cluster's state. Now only `EIO`
counts as damage, and any other error stops the start.

Found in order, against the libraries' sources: the contract of openraft's `RaftLogStorage` (ordered writes, a vote
on disk before the call returns, and no serving from the older state that a restart brings back), aegis's
`decrypt_in_place`, `verify_strict`, and rustls's own key update after 2^24 records. Found in order against the calls'
known behaviour, with no experiment: partial `sendmmsg`, the limits on segmented sends, slot sizes under GRO, ICMP
errors (an unconnected socket gets none), rewriting after a failed `fdatasync`, and folder syncs.

A second reading took the aggregator's files, the links, and Raft's calls and snapshots.

| Mismatch | Mended in |
|---|---|
| A bad sector gives `EIO`, not wrong bytes. History took that for a passing error, so it never fetched the file again | 7bdd79a |
| A new file's mode comes from the umask, and a data folder that the operator made may be open to all. Files are now 0600 | 7bdd79a |
| A message has at most 128 MiB, which the catalog of history would pass after about a year without retention. Repair would have stopped | fe600eb |

In order: the urgent lane's nonces and keys for each direction, the TLS greeting, `SO_REUSEPORT` set after the first bind,
the rewrite of a segment's end after a crash, and snapshots above the largest message.

## Users' files

258 respellings of an enrolment, a scenario, a cluster file and three frequency recordings were read: other separators, encodings, dates and
damaged cells. Each gave the same result or an error that names its cause, with one exception. `North` and `north` were two sites, so
both copies of a feeder could go to one. `init` now refuses that.

## Upgrading

0.1.0 ran `up` with 6,000 devices for 14 minutes, with enrolments, orders and a gateway's crash. It and 89c7123 then each opened a copy
of the folder. Both exported the same 21 million readings, windows at every step and 18,067 commands, and gave the same roster and settings.
That run was too short for a file of minutes, and for a second full segment.

A cluster of 0.1.0 was also upgraded to 89c7123 node by node, under 10,000 simulated devices and four Python ones, all of 0.1.0. No Python
device reverted, their longest wait for a command was 631 ms, and each of their readings was stored once. With the controllers last, on
an earlier commit, all four reverted for about 2 s, which is why the changelog fixes the order. No real concentrator took part.

### From 0.2.0

A drill's `stop` faults restarted each of 12 nodes as the new binary, 1.5 to 4 s apart, with steps in between. The fleet was 60,000 bundled or 15,000 direct devices.
All 13 runs were safe and live, with no reading refused and no reversion. They were made from 07ce015 to da0e388.
Two more, to de4190e with firmware of 0.2.0, passed with worst edges of 79 and 83 ms.

| Firmware | Runs | Worst edge p99, ms |
|---|---|---|
| 0.2.0, in four orders of the roles | 6 | 82, while controllers and relays differed |
| New, with the controllers before the relays | 3 | 82 |
| New, on servers that were restarted as 0.2.0 | 2 | 64 |
| New, with the relays first and 1.5 s apart | 2 | **330 and 373**, at one edge each ([greetings.md](greetings.md#what-is-left)) |

A cluster of 0.2.0's `up` was upgraded too, aggregators first, under 20,000 simulated devices and six Python ones, four of them of 0.2.0. None of the six reverted,
and each of their 4,575 acked readings was stored once. Queries that reached back before the aggregators' restart got 503 until the last gateway was new. No real concentrator took part.

## Does the deterministic simulation catch bugs?

Five patches of `planted/` were applied to 1842ec0. Without one, all 96 seeds pass.

| Patch | Seeds 0 to 95 that fail |
|---|---|
| `ack-with-one-copy`, `ack-before-fsync`, `no-deduplication`, `no-fsync` | 96 each |
| `no-command-deadline` | **None.** Of seeds 96 to 795, seven: 123, 157, 202, 345, 490, 568 and 712 |

The oracle counts as fsynced what a power cut would leave of a disk at each start. That is sound: a write that
survived is on the disk. It is lax in two older ways. It never forgets an fsync when a disk comes back empty, so a
duplicate acked on one real copy would pass until the final count. And during a run it believes the writer rather
than the disk, so `no-fsync` is caught only at the end.

## Decisions

**Removed nodes.** The links drop whatever a node outside the map sends. A new node needs no exception: it is added
first, and everything is retried. Coordinators still take heartbeats, requests for the map, and Raft from any
coordinator, because a coordinator with an old disk has an old map, and must learn so from nodes that it doesn't
know. Remembering removed nodes instead was rejected, since a restart would forget them.

**A revision that falls.** With both aggregators and one gateway emptied while another is paused, an empty owner and
its new copy agree, and the aggregator took that for whole. It can't tell by itself: every gateway of a new cluster
also reports an empty log. The coordinators can, so they name such feeders, and their earlier windows are stale
until 5 s after the missing gateway is back. The 5 s are a guess at the hand-over, which nothing reports. In one run of
`audit/scenarios/forgetful.toml`, 148 answers had a lower revision than before, and all of them were stale.

**Gaps in the command log** now make a page `stale`, so that a client which reads only that flag is not misled.

**The judge** excused a cut between gateways and controllers, which is what sentinels are for. It now scores those
edges. `audit/scenarios/deaf-controller.toml` still passes, at a loop p99 of 60.8 ms on a busy machine.

**Code written twice.** Three `lock` helpers and two parsers of times became one each. The two `counters!` macros
stay: the gateway's are plain integers on the hot path, and the runtime's are atomics shared by threads.
A later search for similar lines gave 74 pairs. Nearly all are lists of fields, routes or constants. Merging ranges, printing a time, testing for
`EIO` and polling in tests became one function each. The record's copies of the scenario's types stay, since a stored format must not
change with the language.
