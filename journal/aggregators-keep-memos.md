# The aggregators keep memos too

## The problem

After a restore, all that was known of the undone time came from the gateways' own disks. So disks that went back or were lost together took the evidence along. Three bugs had that one cause:
[a late mount](bugs/late-mount-after-restore-is-refused.md), [a second restore](bugs/second-restore-shows-short-windows.md) and [an unsaved revocation](bugs/unsaved-revocation-is-undone.md). In each, the aggregators' disks were sound, and nobody asked them.

## The design

Each aggregator saves the leader's [memo](restore-memos.md), with the gateways' code. A memo now also has the gateways' committed folders, and the roster's number of changes.

1. A recovery's first entry takes both from the newest memo, once every aggregator that runs has answered. Until then no gateway gets a first map.
2. So a restore no longer undoes the commit of a gateway's folder, and [the usual rule](committed-folders.md) does the rest. A disk that is new since the backup needs no `use-this-disk`.
3. A recovered roster with fewer changes than the memo's is marked as lost. An aggregator that comes late marks it then.
4. All else that memos do, such as finding logs that went back and tokens that were revoked, has further witnesses without new code.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| The operator reopens the recovery for a late roster | It repairs the state. Readings of the time between lie under the old roster, on seats that the late one has ended |
| Admit the old folders, but count their gateways as unheard | The catalogue has then checked the wrong logs. By reading, the first gateway to move loses its copies, can't be refilled while no reading is taken, and the second can't be spared |
| Aggregators save only the roster's size | Ends the revocation's silence, and neither of the others |
| Every restore is `stale` until it has been compared | Half an hour without `final` windows after each sound restore |
| The roster's print in the memo, in place of its size | It would show a fork that has more changes. But it reads all tables on the thread that fails feeders over. Such a fork takes two logs that went back, so it is marked as unsure anyway |
| Wait for an aggregator that is down | Nothing would be saved after a restore that has lost both, for the sake of a rare mistake |

## Price

- After a restore, gateways wait for the aggregators that run, and until a silent one counts as down.
- One small file and two fsyncs on an aggregator's history thread, whenever the memo changes.
- A crash just after an enrolment, before any gateway has saved it and before its reply, can now leave the time since the backup `stale` for good. So can a roster from the archive that lacks the last minutes.
- A memo that is older than a gateway's last change of folder makes that gateway wait for `use-this-disk`, as every such gateway did before.
