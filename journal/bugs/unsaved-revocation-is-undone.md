# unsaved-revocation-is-undone

**Fixed. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md).

**Showed:** a restore undid an enrolment that no surviving gateway had saved, and nothing said that there was one. A revoked device got acks and commands again. There were two ways, without an archive:

- One gateway of three is down at the revocation, and the other two lose their disks with the coordinators.
- The revocation is forced while every gateway is down.

**Cause:** any one offer passed for whole, and the reply to an enrolment waited for no disk but the coordinators'.

**Fix:** no restore can bring back what no disk has. But none undoes it in silence any more:

| Part | Says |
|---|---|
| The reply waits until two gateways have saved the roster | Otherwise `NOT YET SAVED`, and `saved: false` |
| [An aggregator's memo](../aggregators-keep-memos.md) knows of more changes than the recovered roster has | `NO DISK HAD THE LAST ROSTER`. That time stays `stale`, and enrolments need force until the resume |
| No memo tells, but two gateways' disks are missing | `ENROLMENTS MAY BE UNDONE`, and that time is `stale` until the resume |

In the last row a revocation and none leave the same disks, so both get the mark. The fleet stays stopped until the operator has seen it. A revoked device does get acks meanwhile.

**Weighed:** refusing an enrolment without two gateways. A stolen device must be revocable while they are down, and a new cluster gets its devices before they run.

**Tests:** the case of this name and `forced-revocation-passes-for-saved`; `an_aggregators_memo_shows_that_an_unsaved_enrolment_is_undone_however_late_it_comes`; and `without_two_gateways_disks_the_roster_is_unsure_until_the_resume`, which plays both worlds.
