# Each pair seals by itself

## The problem

A period was sealed in one attempt for the whole cluster. That came from reading the code, and the coordinator's transcripts showed the second point:

- Any sealer's restart aborted all files. With 66 gateways, a rolling restart would have done so 66 times.
- If both holders of any feeder were away, nothing was sealed, and every log grew.
- Each sealer asked every gateway what it had: 4,290 questions a period, of which 264 mattered.
- One awaited gateway kept its 20 minutes from becoming `final` in every region.

## Options

All but the last were weighed on paper.

| Way | Why, or why not |
|---|---|
| Each pair has its own periods | Supplements, the archive's lists, restores and retention all rest on files of one time having the same bounds. And pairs don't last: a feeder moves within a period |
| A mark for each feeder, which waits for all its holders | The absent pair's successors have those feeders in their logs too. A log is trimmed by time, so theirs would grow until the pair returned |
| **Cut time for all, and let tenures outlive the cut** | A cut only fixes bounds, and needs no holder. The tenure already said "these gateways have readings that no file has", so it needed no new state |

## The design

- `Cut` fixes a period's bounds. `Filed` lists one file, and ends the tenures of which a holder was among its sources. `Trimmable` lets one gateway trim.
- What each log has comes from its survey, so a sealer asks only gateways that have its feeders. In calm that is its partner.
- A supplement is the same attempt with one sealer, so its planner went, with the rules of who goes first. Attempts of different periods run side by side, which ends [slow-sealing](bugs/slow-sealing.md).
- Time closes feeder by feeder. The catalogue has the closed times, and exceptions that only shrink. A feeder with a tenure can't close, so `final` still means sealed and closed.
- A file is a *draft* in the catalogue before any gateway writes it, and only a draft can be listed. Giving one up is an entry too. Otherwise a sealer could delete a file whose listing was still on its way through Raft.

Which feeders of a gateway are done is known only to the leader. Keeping that in the catalogue would add 24,000 entries to each replica's update. A new leader has the gateway compare its log with the files instead.
That is rare, since a period's files all end within 8 s.

## Spreading the work

| Way | Why, or why not |
|---|---|
| Seal each span as it passes the horizon | Even, and `final` would come no later. But a file's name has its bounds, which a restart anywhere cuts short, and each span would need its own comparison |
| Pairs take turns | A gateway has four files, so it would still have four bursts of a whole core |
| **All files advance together, a span every 7.5 s** | The leader's job says how far each may go, so the gateway needs no clock |

It takes three quarters of a period. Anything that waits for a file ends the pacing for that gateway: a restart, a doubt, a drain, a short copy, or a full disk.

**The cost:** a window is `final` after 18 to 28 minutes, not 11 to 21. The log holds 32 minutes, not 25, and the archive lags by as much more. A new leader begins the files again.

Since an attempt now lasts minutes, most restarts hit one. A stand-in would fetch the whole period, and the restarted gateway would then fetch the file to compare. So partners wait for it until the file is due.

## What went wrong on the way

- With a cut link between two gateways, the third had trimmed its log before anyone needed it as a stand-in, and the two were paired again for ever. Now one seals alone, and the other supplements.
- A recount named either files or the log. One gateway can now have some of a region's feeders sealed and others not, so the question says which are which.
- An aggregator noticed a catalogue that was behind by a log trimmed beyond `sealed_until`. With that mark ahead of the files, it has to hold each tenure against its holders' reports.
- The scripted disks logged only what they owned. That had never mattered, since every placed feeder was sealed. Now a copy that says it has nothing ends the tenure.
- Sealing a backlog got quicker, and a test of a cut-off aggregator failed. It had passed only because a change of the map fell just after its fault. A joining aggregator had waited 5 s a round for the owner that it replaces, and no longer does.

## A new gateway's share

Taking the newest files would level a gateway soonest. But retention takes the oldest, so it would end with twice its share. One pass therefore keeps it level in every stretch of time.
A move is repair's copy followed by the shedding of a third copy, so it brings no new way to delete a file. Shedding drops the fullest disk's copy, and on one machine all disks are equally full, so a move names its donor.
The pace of 32 MiB a second is a choice. What it does to acks has not been measured.
