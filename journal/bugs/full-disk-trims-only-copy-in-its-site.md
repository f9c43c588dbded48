# full-disk-trims-only-copy-in-its-site

**Found by** a tester of the core.

**Showed:** a gateway with a full disk was alone in its site. A period was sealed in the other site, and the gateway trimmed its log. The loss of that site then lost readings that had been acked in both.

**Cause:** every source of a sealing trimmed, wherever the files were.

**Fix:** a gateway says whether its disk would lack its reserve even without the log. Repair could then never bring it the files, so it keeps its log until it can supplement (`history/sealing.rs`, `keepers`).
If its log is what fills the disk, sealing waits for `repair_after_s`, as repair does for a gateway that is away, and then it trims.

**What failed:** keeping every such log. One that had filled its disk then [never got room](full-gateway-never-gets-room.md).

**Tests:** `a_gateway_that_trimming_would_give_no_room_keeps_the_only_copy_in_its_site` and `sealing_waits_for_a_full_gateway_that_is_alone_in_its_site_but_not_for_ever`, in `coordinator/tests/machine`.

**Cost:** a gateway that keeps its log stays failed until an operator or retention frees space. Meanwhile new readings are in one site, and the windows that it is awaited for are not `final`. While sealing waits, all logs grow.
It waits for all feeders, since periods are sealed whole. So old unsealed readings that have lost a copy elsewhere show as `one_copy` for that long too, and a new leader begins the wait anew.

**Left at first:** a log that has filled its disk is trimmed, and those files are in one site until repair has copied them. `site_losses` shows it. So is a log whose writes fail while the disk reports room, as under a quota.
A disk without room must delete before it can write the files, or never take another reading. Only space that is set aside beforehand would avoid both, and that was not built.

**Ended in 0.5.** Every gateway that has its site's only copy keeps its log. The wait for `repair_after_s`, and the guess of whether trimming would give room, are deleted.
Space is set aside by stopping early: a gateway whose free space is below both its reserve and its log says so, its feeders move as from a failed disk, and it seals its log as usual.
A ballast file was weighed too. It would take 5% of every disk, also where a dozen nodes share one, and the log's next retry would eat the room that deleting it gave.
What stays: a disk that another program or a quota has filled waits for an operator, visibly, and gives up nothing. The tests are in `coordinator/tests/machine/full_disks.rs`.
