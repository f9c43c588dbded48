# `final` means sealed and closed

## The problem

`final` was a forecast. An aggregator called a window final when it was 10 min 20 s old and the gateways that it could hear had nothing left to compare. Each time a
fault proved the forecast wrong, it got another condition, until it took `finality.rs`, a second path in the recount that compared the fingerprints of logs, a rule on
commits that had waited for 10 s, and a set of "unproven" feeders in every stored row. Five known issues were left, and two of them had proofs that no condition could end them:
a disk that returns after its gateway was removed can't be foreseen.

Those proofs weighed only two outcomes for the returning readings: dropping them, or counting them. There is a third, which is to keep them and count them nowhere.

## The design

- The catalogue has `closed`, a set of times that only grows. Sealed time joins it once no gateway is awaited, no log is unvouched and no restore has left anything to look at.
- A file that is added to closed time goes into `late`. That is decided as the entry is applied, so no race between the leader's plans can count one.
- Final totals are counted from the files that aren't late, which the question names. `store::count` depends only on the set of readings.
- A final row replaces any other, and is itself never replaced.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One mark, or a set | A set of ranges | With one `closed_until`, a dead gateway that is awaited for its last 20 minutes would keep every later window from becoming final until somebody removed it. 0.4 didn't do that |
| Where a file is marked late | In the catalogue, and from there in memos and manifests | In the file's name it would survive any restore by itself. But the name is chosen before the file is written, and the period can close in between. Files that are taken over after a restore have their names already |
| When closing happens | In a change of its own, which is worked out as it is applied | Closing after every edit is simpler, but coordinators replay format 3 from different snapshots, and would end with different sets |
| Who counts | Each owner asks a holder, as the recount always did | The sealer could write totals into the file, which would save the decoding below. That is a new section of the file and of the archive's objects, and old files would still need this path |
| A loss in a closed period | Its feeders are not final for that whole period | What turns up for a loss must count, and it comes as a file of the whole period. Had only the lost seconds stayed open, that file could have changed the others |
| A final count below an earlier one | It stands, and a counter shows the difference | Keeping the higher one needs to know whether it was acked, which is what `unproven` was for |

When pairs seal by themselves, `closed` becomes a set for each pair. Readers already ask `is_final(feeder, windows)` and `counted_files(feeder, windows)`.

## What it costs

One run of `nordlicht up --devices 10000`, with a debug build (the store and the gateway optimised) on a crowded machine. The period had 5 minutes of readings, 15.1 million.

| | Before | Now |
|---|---|---|
| From a window to `final` | 10 min 30 s | Its period's windows became final from 643 to 652 s after the period's end. So 10 min 43 s for the newest, and about 21 minutes for the oldest of a whole period |
| Gateways' time for the count | None | 1.31 CPU-seconds, or 87 ns a reading, for both owners together. Sealing the period took 1.33 |

Each reading is decoded and encoded again once for each owner. That is a large share of the 307 ns that a release build's gateways took for a reading at full size, and it has not been measured there.
Totals that the sealer writes into the file would end nearly all of it, and are the next step.

## One function for `stale`

`Completeness` had five fields, was built in about ten places, and joined its ranges into their hull, so two doubts marked all the time between them. Now each feeder has a list of
ranges with their causes, and `window/certainty.rs` alone turns those, the stored grade and the roster's age into `stale`, `final` or neither.

After a blackout from which a site stayed away, 532 of 2,460 windows stayed stale though they had every device. `devices == enrolled` looked like the evidence, but is none: a device
that reports every 100 ms counts with its first reading. The totals now have the time that their readings cover, and a window that is covered whole is not doubted for an absent disk. The rule is not
applied to a gateway that is merely silent. That ends within seconds anyway, and a second device with one id can still add to a window that looks whole.

The review's further step, one claim from the owner in place of the aggregator's gaps and partings, is not built.

## What went wrong on the way

- The first version stored an old chunk as whole if nothing marked it, and never counted it before its period closed. A test then showed a short window without a mark: its owner had not compared when
  it left the gateway's memory. Before, such a chunk was counted only because it wasn't final. It is now stored as in doubt while any owner has yet to compare.
- A final row first replaced all cells of another. After a restore that has taken a feeder from the roster, that would have erased its counts. It now speaks only for the feeders that it knew.
- Closing first took a log entry of its own after each sealing, which is a round more for a leader that is catching up. It now goes with the sealing.
- Three tests failed for what looked like a chunk that was never counted. The scripted coordinator's periods began 10 s early, which had never mattered while age made windows final.

## Losses

A loss keeps its outer range and gains the `sound` times within it. A list of lost ranges would be plainer, but every loss in a log, a memo or a manifest would have needed converting, and the code that
moves a loss's end after a restore would have had to change. An old loss has no sound times, which is what it meant. A loss still names each of its feeders for each of its ranges.

Only a lost sealed file is proven, since the catalogue has its count. Calling the loss of two whole logs proven too was weighed. But the catalogue doesn't know what they held, and a new copy may have had it all.

## A slow reader of live events

The server made the next event whenever its HTTP library had room: 16 events, and 32 KiB more in the kernel. It now waits until the kernel has sent the last.
One run for each, reading an event every 0.5 s for 40 s, gave these largest lags:

| The client's receive buffer | Before, regions and feeders | Now |
|---|---|---|
| 16 KiB | 12.1 and 11.2 s | 3.3 and 2.3 s |
| The kernel's default, which grows | 19.0 s, and 13.5 s until the stream ended | 13.3 and 18.8 s |

The client's own receive buffer can't be seen from the server,
so the promise that a client skips at 10 s could never hold, and the manual no longer makes it.

## What a second reading found

- Pages asked `is_final` before they set a late file's readings apart. A loss anywhere in the period ends that, so those readings then showed among the counted ones, though no window had them. The list of late files now decides by itself.
- `readings_age_s` may be 600, and a period is sealed 640 s after its end. Its files then expired before anyone had counted them, and no window ever became final. Retention now leaves a period for 15 minutes.
  Half an hour would leave more time for the count, but `drills/soak.toml` would then end before its first deletion. Refusing such an age would have stopped clusters of 0.4 from starting. A size limit still goes first, since a full disk stops acks.
- On real processes, 16 unacked readings came back on a removed gateway after their 60 windows were final with 170. Pages and the export had 170 and 16 late, and the windows stayed equal to the median.
  That held after both aggregators had lost their disks, and after a restore from a backup older than the sealing.
- A drill that paused all gateways for 10 s had left 447 windows stale. Its record shows that none was stale from 1 s after the pause until after the scenario's end. Then, on a crowded machine, the gateways were named for slow disks and went down in turn for 20 s
  while the windows were read back. With 12,000 devices in place of 30,000, the same drill left none.
- A cluster of 0.4 ran for 12 minutes with faults, and was upgraded by the changelog's steps. Each of five aggregators had about 19,000 final windows, and no field of one changed, nor after a power cut with two lost disks. No revision changed,
  and the old time went on becoming final. In a short `up` folder of 0.4, all 1,200 windows became final with the same sums, and 31 medians moved, as they may until then.
  While the old simulator ran on, recent windows flickered `stale`: its devices can't read the new acks, so their joins had each gateway in turn taken for mute.

## A file for feeders of both kinds

Since pairs seal by themselves, a period can be final for one feeder and open for another. Sealing never puts the two into one file. But a gateway that is added again after a restore brings files that
other coordinators had planned. Such a file was late only if all its feeders were final, so it counted for the final ones too. Nobody saw that happen: it was found by reading, and a test of the catalogue then showed it.

| Option | Why not, or why |
|---|---|
| Late for each feeder by itself | Exact. But the catalogue, the memos, the manifests and the question that counts all name whole files, and they are frozen |
| Leave it unlisted until all its feeders are final | Its readings would be hidden meanwhile, and for good if one feeder has a loss |
| Late if any feeder is final | The open feeders would become final without readings that may have been acked |
| **The same, and a possible loss for the open feeders** | No final total changes, no reading is dropped, and no total is called whole that may not be. That period never becomes final for those feeders |

The sound blocks of a damaged file add no reading, so they now only inherit its mark.
