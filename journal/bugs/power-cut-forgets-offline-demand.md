# power-cut-forgets-offline-demand

**Fixed. Found by** a tester who recorded what clients saw.

**Shows:** relief holds 30 batteries at their feeder's limit. Eight go offline, and the others make up for them. All servers then lose power for 2 s. The feeder stayed at 125%, in 3 runs of 3.

**Cause:** reports and hellos were only in memory. The log has a silent device's power under relief, while the device has long returned to its baseline. The [join](../join-by-seat.md) alone doesn't help, since the relays forget too.

| Option | Verdict |
|---|---|
| Treat a logged power under orders as in doubt | Nothing bounds the doubt but the rating, so relief would be far too large or too small |
| Search the log for a reading without a command | A device may hold commands for days |
| Put reports into the log | A new stored format on the path of every ack, for figures that may be lost |
| Save only the silent seats | It misses a device that goes offline during the cut |
| Save the reports, and restore them as they were | An edition has two bits. A new reading could name a stale report by chance, and the delivered power would be wrong |
| **Save each seat's baseline, and restore it as a report that no reading names** | Built |

**Fix:** every 5 s a gateway writes the file `baselines`, for the feeders that it owns or copies. It has four bytes for each seat, and the silent seats that only relays had heard. Another thread writes it, and nothing waits for that.
A new owner takes it first, and any hello or real report replaces it. A damaged file is passed over, with a warning. The feeder is at 97%.

**Left:** a baseline may be 5 s older than the cut, and a second more on the copy. If the new owner has neither the file nor any relay's word, as after a restore from a backup, an offline device counts with its last power or not at all.

**Tests:** the case of this name, which 0.5.1 fails at 125%, and `offline_devices_keep_their_demand_through_a_power_cut_of_all_servers` in the gateway.
