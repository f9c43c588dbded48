# One committed folder for each node

**The problem.** Any data folder could serve. A gateway that started before its disk was mounted acked readings into the bare mount point, and the mount then hid them. Six fixes repaired that state, with notes of mounts, interim folders, and a takeover of one log by another.
Each left a remainder, and the last two lost data: [unnoted-mount-hides-readings](bugs/unnoted-mount-hides-readings.md) and [brought-file-counts-nowhere](bugs/brought-file-counts-nowhere.md).
After both aggregators' disks were mounted late, 15 of 156 windows once seemed to lack their reserve.

**The rule.** A gateway or aggregator gets no map until the coordinators' log names the folder that it runs on. Without a map it saves nothing.

| Part | Where |
|---|---|
| A folder's identity is its time of birth, or else its inode. The node states it before each heartbeat, tied to its boot | `runtime/src/folder.rs`, `core/src/folder.rs` |
| A node takes a first map only after an echo of its own boot has offered one | `core/src/member/own_folder.rs` |
| The committed folders, and what the cluster can spare | `coordinator/src/state/folders.rs` |
| The leader's decision, and its witnesses | `coordinator/src/coordinator/folders.rs` |

An ordinary restart needs no commit, and so no majority. A node of an older release states no folder, so it gets no map either.

## Options

Real processes, up to 8 devices, crowded cores, one run each. Both gateways start without their disks.

| Option | Result |
|---|---|
| Repair the state (0.5.1) | 372 of 1,452 acked readings hidden, where the gateways had no note of their mounts |
| A step that formats the folder | Not built. An old copy under the mount is formatted too |
| Hold the folder against the catalogue's `log_run` | Built. That is recorded after acks, and it hid 173 readings while Raft stalled |
| Commit the folder, and demand the operator's file for every change | A prototype hid 0 of 3,793, and 0 of 1,053 with an old copy underneath. But a site that returns with empty disks would wait for a person, which the manual rules out |
| **Commit the folder, and demand the file only if the former one can't be spared** | Chosen |

## What can be spared

A gateway's folder can be spared if each of its sets of holders has the archive, or another holder that is a *witness*. A witness:

- runs on its committed folder, and the catalogue has checked this very boot. Otherwise a gateway that was emptied a moment ago would still be listed as a holder;
- has been heard since the asking node returned. Otherwise two that died together would vouch for each other for half a second.

The entry names the version of the folders that it was judged by, and is void after any other change. So of two holders that return on other folders at once, both wait. In turn, the second waits until the first has been refilled.
A torn end that only this gateway may have, or a damaged file's last blocks, count as last copies, as for a removal. After a restore, any other gateway may have been its partner, so all must be witnesses.

An aggregator's folder can be spared if all other keepers of its regions are witnesses, and one of them has not itself been emptied since it last fetched from the others. One witness alone will do only if it has fetched from a keeper that is away, since a stand-in has nothing of the time before.

**A folder that was given up is another folder when it returns.** If the present one can be spared it is committed again, and the catalogue withdraws any loss that it makes up for. When a disk is mounted over a running node, the node asks while it still serves, and restarts only after the commit. So two holders move one at a time, and nothing has to be brought along.

## Wrong guesses

- That "the other holder's folder is not given up" is enough. Then of two unmounted gateways the first is admitted, and its disk is given up while the other's may be dead.
- That the coordinators alone can withhold the map. A fetch names no boot, and an answer for the former boot can reach the next one. So the node checks too.
- That the catalogue notices every change of folder. It doesn't if a folder is given up before its first check, and the earlier log would then pass for whole. Such a change now makes the catalogue expect a log that nobody has.

## The price, and what is left

- Without two gateways on their folders nothing is acked, and devices keep readings for 10 minutes. A gateway on a new disk waits while its partner is away, though it could have served with a third. If all aggregators wait, there is no API.
- The rule holds from format 6. While a cluster is half upgraded, a gateway of this release saves in a bare mount point, without the interim folder of 0.5. A roll restarts one at a time, so the partner has those readings.
- A folder that is emptied or overwritten in place keeps its identity. Nothing is hidden then, and the catalogue's check of the log names what is gone. The drills empty folders in this way.
- A coordinator that is cut off from the majority may give a first map to a folder that was given up during the cut. The node counts as down for the majority, and its partner has what it acks.
- A restore brings back the backup's folders, unless [an aggregator's memo](aggregators-keep-memos.md) has a gateway's later one. Any other folder that was given up in the undone time passes for the node's own, like any old snapshot.

**The upgrade** was played once, with `audit/roll` from 0.5.1 on a crowded machine, with an unoptimised build and 3,000 devices. The run was void and is no pass: aggregators flapped after later restarts, and windows stayed stale.
It was safe, all 5,190,017 readings were acked, and no node counted as down when format 6 began.

**Deleted:** `runtime/src/interim.rs`, `gateway/src/disk/late.rs`, `store/src/takeover.rs`, `memos::bring`, the writing of `.heir` files, and `is_outdated`. They are in a3ccbe98. `.heir` files are still read, and a gateway refuses to start while 0.5 has left readings in an interim folder.

**Tests:** `coordinator/tests/machine/folders.rs`, `runtime/tests/runtime/folder.rs`, the cases of `saved/other_folders.py`, and the [changed mount cases](changed-tests/0.6-folders.md).
