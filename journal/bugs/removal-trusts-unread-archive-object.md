# removal-trusts-unread-archive-object

**Found by** a tester of the operator's tools.

**Showed:** an archived object had a flipped bit, or was deleted, while two gateways still had the file. Both were replaced before the scrub came by, without `--force`, and those readings were lost.

**Cause:** a file leaves by age only once its object has been read again. A drain and a removal passed over every archived file.

**Fix:** repair copies an archived file that only draining gateways have to one that stays (`coordinator/src/history/repair.rs`), and the removal of a running gateway waits for that (`state/redundancy.rs`). The file then leaves in the usual way.
Reading the object at the drain instead would have made each removal depend on the store.

**Test:** `the_last_gateway_that_has_an_archived_file_hands_it_on_before_it_is_removed`.

**Cost:** a drain copies those of its files of the last `after_s` whose other holder is gone or drains too. If no gateway has room, the removal waits until they leave.
