# third-copy-pushes-history-out

**Found by** a tester of the core, by reading.

**Showed:** in a test, half of the history that `readings_bytes` allows was deleted while some files had a third copy.

**Cause:** retention counted the two holders with the lowest numbers, one of which might be about to delete its copy.

**Fix:** a file with three copies counts against none until one has been shed. An archived file is not shed, and counts against all, which only makes it leave the gateways sooner.

**Test:** `a_third_copy_pushes_no_history_out`.

**Cost:** the limit can be passed by those files until they are shed.
