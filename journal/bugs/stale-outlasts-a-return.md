# stale-outlasts-a-return

**Open.** The causes are not known. No reading is lost, and no unmarked answer is wrong.

**Found by** `marks` of the outside check, which allows `stale` for 3 s after a fault. The machine had up to four times as much work as cores.

| Plan | Fault | Showed, from the fault's end |
|---|---|---|
| `batches` | An owner and its copy were cut off from all other servers for 10 s | Two feeders' whole past was `handover` without a break, for 5.2 and 6.4 s |
| `horizon` | A holder returned after its last readings had passed the horizon | One region's last two seconds were `not_counted` at 5.5 s. Asking again sooner after a count that crossed a trim (bda41bf1) did not end it: the next run had them so at 14 s, and `final` at 21 s |
| `final`, `dead-disks`, `unreadable`, `roster` | Feeders moved after their gateways had returned | One window of one feeder became `handover`, up to 18 s later. In `final` that lasted 0.5 s |
| `unreadable` | Every gateway's disk failed its reads for 3 s | 13 feeders were `handover` for 3.3 s |

The first needs no crowded machine. With five gateways and 20 feeders, the simulation showed 4.2 to 6.3 s in 8 of 10 seeds with live batches, and in 3 of 10 without.
The other nine took 1.2 to 2.2 s. The gap between the two groups is near the 4 s after which a commit counts as overdue, so that is the place to look first.

**Test:** `known_stale_outlasts_a_return` plays the first row. The others have none.
