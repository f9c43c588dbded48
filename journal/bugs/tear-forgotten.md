# A second blackout could hide that a log had been torn

**Found by** a tester of the gateways' fixes, by reading.

**Cause.** A start finds a tear only in a segment without an index, and the first commit saves that index. If the power failed again before the catalogue had checked that boot, the log passed for one that had ended well, and two torn logs were no loss.

**Fix.** An empty file, `readings.torn`, is made before any index is saved, and removed once the catalogue has checked the boot (`store/src/log/tear.rs`).

**Test.** `a_tear_is_told_at_each_start_until_it_has_been_heard` in `store/tests/lineage.rs`.

**Cost.** A power cut within a second after that check has the tear told twice.
