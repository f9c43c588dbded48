# restore-hides-late-reading

**Open. Found by** the [stories](../stories.md), in seed 446.

**Shows:** a gateway's log ends in readings that were never acked. The gateway is away on another folder while that time is sealed and becomes `final`. After a further restore it is back on its own folder.
Pages then list those readings as usual ones. The `final` windows don't count them, and lack the flag `late`. No acked reading is missing anywhere.

**Cause:** the restored catalogue doesn't know that the time had been closed, so the supplement is not late. The aggregators keep their `final` counts, as they must.

**To try:** have the memos carry how far time was closed. Letting the higher count stand would change a `final` window.

**Test:** `known_restore_hides_late_reading`.
