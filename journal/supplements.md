# Sealing without a holder

## The problem

A period was sealed once and for ever, so there was no good answer to a holder that is away.

| Tried | What happened |
|---|---|
| Seal without it, and trim every log (91446bb) | The holder that was there had rot, and the other then trimmed the only good copy: acked readings were lost in 5 of 100 seeds, with nothing reported |
| Wait for it, up to `repair_after_s` (e8fe9f8) | A gateway that never returned from a long blackout left readings on one copy and about 200 windows unpublished for 10 minutes. 0.2 had passed those drills |
| Put what it brings back late into a `.kept` file (09cb61f) | Nothing read the file, so windows were `final` and short (seed 2398). Nothing compared it either, so most alerts were false. Who had taken part was in the leader's memory, and each new leader forgot it |

Everywhere else a feeder's readings are a set that only grows. Sealing was the one place where that stopped.

## Options

| Way | Why, or why not |
|---|---|
| Seal the period again, and replace its files | Keeps one file for each feeder. But files would no longer be for ever: the archive, its rebuild and restored coordinators would each need a rule for two generations, and one late reading would rewrite 460 MB on two gateways and in the store |
| List the late log as it is, as a further file | No comparison, and readers unite anyway. But every long absence would store its 20 minutes twice, a period's count would no longer be a sum, and losing such a file before its second copy would be a false loss |
| **List only the difference** | Chosen. It is nearly always empty, counts still add up, and the catalogue only ever gains files |

The first two were weighed on paper. The price of the third is that the late gateway reads the period's files once. Counts and fingerprints can't spare that: they can't
show that one set lies within another.

The record that makes it work is one window for each gateway: how far its log is in listed files. It replaces the leader's memory, and is the only thing that allows a trim. Each boot
puts it back to where the log really starts, since the disk may be another. An old disk is then no special case: it supplements what it has, and that is empty.

## Damage

Damage was a timestamp in the gateway's report, which sealing, `stale`, `read_from` and `two_copies` each held against tenures in their own way, and `losses` not at all. Now it
takes the gateway out of its tenures, as a short log does, and all five follow. It comes back by the same comparison as after any loss. For that an owner must not call itself equal to its copy
while its ledger lists blocks that its log has lost, so the copy answers a report of damage only once its offer has been taken.

Damage that a start finds had been ignored, because a power cut leaves some. That was the other half of seed 2398. A power cut leaves a short end, or sectors of zeros near the end, and rot does
neither, so those two cases alone are now ignored.

## After a restore

Restored coordinators pass over time of which no gateway has files, and learn of the archive's only from an aggregator's listing. Pages were short until then, without `stale`. The catalogue now
marks all time as unaudited at a restore, and each listing narrows that. Keeping the doubt in the aggregator was simpler, but an aggregator can't tell a restore from any start with the store down.

A gateway's listing at its start may also have files of sealed time that the catalogue lacks: a supplement since the backup, or those of a gateway added since. The leader asks for their seals and lists
them. Asking by "newer than the last attempt that I know" (c0a53a5) was tried first, and missed a gateway that is added again after the next sealing.

On 15 machines that started up to 40 s apart, with `repair_after_s = 5`, new coordinators took over only the files of the first gateways. The others counted as lost, and by their start
their files were of sealed time. 149 of 176 pages of the past were empty and not `stale`, and `status` claimed two copies of 978 files that it didn't know. Listing late files mends that afterwards. So that no answer is wrong
meanwhile, taking over now waits until every file must have a holder among those heard.

## What can't be known

Seed 2849: in a blackout one disk goes back by 1.5 s, and the other holder dies again before the two have compared. The catalogue's note of the log's length is older than that, so an
aggregator sees exactly what it sees when a sound gateway survives a blackout alone. Those windows must not be `stale`, so these aren't either. The simulation already allowed for it, but counted the time to
compare from the end of the power cut, although the blackout and a full disk lasted 4 s longer. It is a line under Limits.

## Wrong guesses

- That files which only the archive has need not be compared. Seeds 31 and 106 brought an old disk back, and its readings were then in two files.
- That repair could take the fetched files away again. It drops the fullest holder, so history moved for no reason. The drill's judge, which doesn't see deleted copies, called that a false claim.
- That one "oldest chunk that isn't final, and its worst grade" would still do in the aggregator. Awaited chunks stay open for days, and kept an old `stale` from ever being cleared, so a starting aggregator refused for its full 30 s.
