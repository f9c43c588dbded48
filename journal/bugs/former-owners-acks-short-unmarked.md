# former-owners-acks-short-unmarked

**Found by** a sweep of the simulation, in 22 of about 36,000 seeds, and by a tester of the core promises on real processes.

**Showed:** after a move, a few windows lacked acked readings and were not `stale`, for as long as the new owner could not compare with its copy. Failing reads, a hung fsync and a cut each did that. It may be what an overloaded drill once reported as 139 `wrong_totals`, whose record is gone.

**Cause:** an owner acks new readings of a window that differs on its copy, and names the window as withheld. Aggregators took that word only from the present owner, and a former one forgot it when its handover ended.
Two more ways came from reading. The word of an owner with an old map was ignored. And an owner that restarted within 1.5 s left only its last second in doubt, though it may have acked a backlog.

**Fix** (`aggregator/src/feeds.rs`, `gateway/src/withheld.rs`):
- A former owner names such windows for at least a second more. They join the gap of the move, which closes once the new owner has gathered and compared.
- An owner's word counts whatever its map.
- A restart of an owner, or a lost message of a former one, puts the whole horizon in doubt until the gap closes.

**Tests:** seeds 9101697 and 9101917, and three tests in `feeds.rs`, one for each way.

**Cost:** a former owner can't know what its successor has published. If a move takes over a second to compare, its last few windows are `stale` until then, though they may be whole. After a quick restart, the feeder's last 10 minutes are.
