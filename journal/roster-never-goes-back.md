# The roster never goes back

## The problem

A stored reading names only its seat. Up to 0.5.1 a restore put the backup's roster back, and the operator repeated the enrolments since. About twenty bugs came from that one state:
seats went to other devices, moved devices' readings counted twice, `final` windows lost their headcounts, and [revoked devices came back](bugs/restore-revives-revoked-device.md).
Each fix added a record to the gateways' [memos](restore-memos.md) (digests of seats, up to 16,384 moves, up to 8,192 headcounts), and each bound left a remainder. Three were open at 0.5.1.

## The rule

A gateway takes and confirms readings only under a roster that is on its own disk. After a restore the coordinators take the newest such roster.
[coordinators.md](../docs/internals/coordinators.md#the-roster-never-goes-back) has the steps.

## Options

| Option | Verdict |
|---|---|
| Larger memos, without a bound | Ends one of the three bugs. The operator still repeats files, and revocations are still undone |
| Never reuse a seat | Readings would have no device, coverage would be wrong, and moves would still double |
| Each gateway saves only its own feeders' tables | A merge of those can hold half an enrolment: a device with two open seats, or none |
| **Each gateway saves the whole roster** | Chosen. Any one disk has a whole version |

The memos' journal had ruled this out: "A whole roster takes 80 MB, and a stolen gateway could forge one." That size is for 20 million scattered ids, and is written once. Forgery is met by asking for two witnesses.

## Decisions within it

- **Rosters are compared by content, not by version.** A restore gives the backup's roster a higher version than any saved one. So a gateway checks that the new roster *extends* its own, seat by seat.
- **Among offers, the version decides, not the size.** After a recovery that missed a gateway, that gateway's roster is larger than the cluster's and must lose at the next restore.
  A restore at a tentative time can have lower versions than the history before it, so a gateway's saved version never falls.
- **One question does three jobs.** For each version, a gateway asks for the roster's print and offers its own. The print proves the tables that it took from its disk, so a restart fetches none.
  No print means that a recovery is under way. So the map needed no new field, which nodes of 0.5.1 could not have read.
- **The print is BLAKE3, not a CRC.** The leader fetches from one of two witnesses. With a CRC, that one could send other tables under the honest one's print.
- **Tables enter the log in parts** of 65,536 seats, and only those that differ from the backup's. One entry of 16 MB would be proposed again every 200 ms until it is applied.
- **The leader also waits for a gateway that the map still shows as up.** Otherwise the third of three that start together would be refused whenever only it had saved the last enrolment.
- **Beside a lost disk, a single absent gateway is awaited too,** unless two others offer rosters. Those two may have been the only pair, and going on would turn readings that exist into a loss.
- **The catalogue is held.** Sealing, closing and the archive's audit wait, since files can have feeders that the backup lacks. Disks are checked meanwhile, so that dead gateways can be removed.
  A loss that is named then is widened to the recovered feeders.
- **An aggregator gets the catalogue that lifts the marks only once it has the recovered map.** The two come by different ways.
- **An enrolment that was queued in the backup is dropped.** It may have been applied since, and been followed by one that it would undo.
- **`resume` needs force while the recovery waits.** The first plan let it pass, since control comes first. But relays then serve the backup's revoked devices.

## Wrong guesses

- At first every recovery that found a roster lifted the marks. The case `rollback-unnoticed` puts back all disks, and its lost readings were then unmarked before the `resume`.
  So the marks stay until then if only a witness has shown the rollback, or if no gateway's log goes 10 s beyond the backup. In the second case no later window can have been `final`.
- The same case then got no acks at all. Devices show that rollback only after the gateways' disks were checked, and a restore marks every gateway as unchecked. Nothing checked a running gateway a second time,
  so the recovery waited for ever. The leader now asks for its inventory again.
- The mark for "the roster is awaited" at first counted as covering every miscount that a memo told of. A second restore then forgot that the first had found no roster. A test of two restores showed it.
- Checking only the copy's own batches is not enough. A copy that lacks the table fetches the window to level its marks, and a retry is then acked. Fetched blocks are checked too.
  Those with seats that no roster has, which a restore under 0.5 can leave, pass while the coordinators vouch for the roster.
- With all tables at hand, a gateway's search for a device's seats would have read 4 million ids on the thread that takes readings. It still searches only its own feeders.

## Cost

One run on a crowded Intel Xeon VM, with three gateways, and 4 million scattered ids on 2,400 feeders enrolled after the backup. Times were polled every 0.2 s.

| What | Figure |
|---|---|
| The file on each gateway | 19.8 MB |
| From the enrolment's reply until all three had saved it | 0.4 s. The four devices that ran had their readings acked meanwhile |
| One further device | 8.3 kB appended |
| From the restore showing in `status` until the roster was back, and until the next acks | 0.35 s and 1.6 s |

The hot path, which was not timed, is unchanged for owners, but for one comparison less. A copy reads each block's bitmap once more, one word for 64 seats.

## Left

- While two gateways are missing after a restore, nothing is saved until they return or are removed.
- A restore undoes an enrolment that no surviving gateway has saved, and [says so](bugs/unsaved-revocation-is-undone.md).
- If all coordinators die between a feeder's two gateways fetching a table, that feeder's commits are refused while they hold a new device's reading.
- An archive that was not asked, and later turns out to have more enrolments, has its files taken over, and the time stays `stale` for those feeders. An export with `--allow-missing` warns that rows may be another device's.
- A gateway whose file `roster` is damaged passes for one of 0.5, and is not refused.
- A new cluster that is formed on an old one's gateway folders refuses them, unless its roster extends theirs.
