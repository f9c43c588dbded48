# After a restore, all is in doubt until evidence clears it

## The problem

An outside test of 0.6.0 lost readings or revocations in eight ways, each with one slip or fault beside a restore. The recovery took silence for an all-clear:
3 s without an aggregator, no memo of a snapshot, a resume that came before the finding.

## The rule

| Question | Evidence that settles it | Without that |
|---|---|---|
| Which folder is a gateway's own? | An aggregator's memo, or the answer of every aggregator | No gateway works |
| Is the roster the newest? | An offer with as many changes as the memos know of | The recovery waits for the absent gateway. If none is absent, the roster is marked |
| Has a log lost its end? | Its partner's log | A `possible` loss from that end to the restore |

A memo counts whenever it comes, and from any node. On sound disks all three are settled within seconds, in any order of the starts.

## No new format

Every decision is the leader's, and enters the log as an entry that 0.6.0 already has. What a leader must remember goes into the memos, which are stored by name.
A format 7 would have given an acknowledgement and the logs' ends a place in the state. But it ends the way back to 0.6.0, and no case needed it.

## A mark that no order lifts

| Option | Outcome |
|---|---|
| A separate order takes a lone roster, and lifts no stop | Not enough: a forced resume must stay possible while gateways are away, and a memo can come after any resume |
| Stop the fleet again when a doubt comes to light | A late aggregator would take the reserve off the grid |
| The mark ends with the next resume | The state doesn't know when a late memo's doubt arose, and any unrelated resume would lift it |
| **The mark stays, with its date, like a loss** | Chosen. It costs a line in `status` |

## When the possible loss is named

| Option | Outcome |
|---|---|
| As soon as a gateway is away | Each late start would raise a loss and withdraw it |
| When the gateway is removed | A disk that turns up minutes later could not withdraw it |
| **When the comparison ends** | Chosen. The time is `stale` until then anyway. Copied folders have no comparison to wait for, so their loss is named at once |

## Wrong guesses

- Waiting for every absent gateway beside a lost disk looked safe. [Two older cases](bugs/recovery-skips-last-holder.md) showed that it stops the acks of clusters whose roster is whole.
- The guard on enrolments first held until a forced enrolment. That changed what the manual promises after a plain resume, so it holds until a resume that follows the recovery.
- With relays that start late, 2 of the first 100 stories stayed `stale` for good. They had enrolled devices at a tentative time, which marks those feeders up to the step of the time by design. The stories now allow just that mark.
