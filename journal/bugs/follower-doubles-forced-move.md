# follower-doubles-forced-move

**Fixed. Found by** a tester of the fix of [forced-move-counts-twice](forced-move-counts-twice.md). Release 0.6.0 has it too.

**Showed:** both gateways of a feeder were cut off for 20 s, and 5 devices were moved with `--force`. Their acks were lost, so they sent the readings again from their new seats. A follower delivered 107 to 126 readings twice, in 3 runs of 3, with no caveat and no gap.
If the devices learnt of the move only after the cut, it was 16.

**Cause:** only `export readings` and the pages left out a reading that is beyond its seat's end. A follower knew only when a seat began, and fetched a feeder's seats again only if there were more.

| Option | Verdict |
|---|---|
| The rule of exports: leave a stray out if the right seat has it | A follower may see the stray first |
| Hold strays back until their time has settled | They would be 11 minutes late, and be lost if the cluster never names the overstay |
| **Deliver whichever comes first, by the follower's own log** | Chosen. It needs nothing new in the cursor |

**Fix:** `/v1/stock` has the roster's version, so a follower learns of ended seats. For a device with a reading beyond its seat's end, it looks each row up under the device's other seats. After a restart, the stock's `overstays` say which devices those are.

**Cost:** after an enrolment, a follower fetches the counts of all feeders, and the seats of those that have lost devices. For 11 minutes after a forced move it also holds a second copy of the roster. Its speed was not measured again.
A reading whose stray came first has the old feeder in its row, where an export has the new one.

**Left:** a reading comes twice if the follower restarts, or hasn't heard of the move, between the stray and the moment at which the cluster names the overstay, and the twin comes just then. The gap `forced` still names that time.
It also comes twice if [different followers read the two feeders](shared-followers-double-forced-move.md).

**Tests:** the case, and `restarted-follower-doubles-forced-move`. Both also demand a row for each acked reading.
