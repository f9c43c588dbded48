# forced-move-counts-twice

**Fixed.** Found by an outside test of 0.6.0. It is what was left of [old-roster-acks](old-roster-acks.md).

**Showed:** both gateways of a feeder were cut off, and 5 devices were moved with `--force`. Their acks were lost, so they sent the readings again from their new seats.
The export had 114 to 124 readings twice. 25 to 31 unmarked windows of the region counted up to 25 readings, from 20 running devices.

**Cause:** a pair that is cut off goes on saving by its old roster, and nothing looked at those readings afterwards.

| Option | Verdict |
|---|---|
| Leave such readings out of the totals | Totals only rise, and sealed files hold them ready-made. A reading that was acked only on the old seat would count nowhere |
| The coordinators mark all the time for which the pair was away | Simple, but the usual pair was off, and its region would be marked for good without cause |
| **The gateways find the readings, and the catalogue marks just that time** | Chosen (`gateway/src/intake/seats/overstays.rs`). It uses the catalogue's list of miscounted times, so the log's format is unchanged |

**Fix:** those windows of the old feeder and its region are `stale` for good, with the cause `roster`. Exports and pages of readings give such a reading once, on the seat that the device held.

**Cost:** the windows never become `final`, and an export of them needs `--allow-missing`.

**A wrong turn.** At first a gateway marked all the time that it could no longer search, whenever a table with new ends came late. After a restore every table does, and the seeded stories showed windows that were `stale` for good without cause.
Now that needs an end in a time for which the gateway had only its copy's word.

**Left.**

- The mark comes when one of the two gateways has fetched the new roster and the coordinators have logged its word. If the feeder has not moved meanwhile, its windows can be unmarked for that moment.
- A gateway searches its last ten minutes, and marks any earlier time for which it took every seat. If both restart before they get the roster, they have forgotten that earlier time.

**Tests:** the case of this name, and `only_a_reading_on_a_seat_after_its_end_is_told`.
