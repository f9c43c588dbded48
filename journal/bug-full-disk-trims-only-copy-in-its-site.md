# full-disk-trims-only-copy-in-its-site

**Found by** a tester of the core.

**Showed:** a gateway with a full disk was alone in its site. A period was sealed in the other site, and the gateway trimmed its log. The loss of that site then lost readings that had been acked in both.

**Cause:** every source of a sealing trimmed, wherever the files were.

**Fix:** such a sealing waits for `repair_after_s` (`history/sealing.rs`), as repair does for a gateway that is away.

**What failed:** keeping that log until the gateway could supplement. It then [never got room](bug-full-gateway-never-gets-room.md).

**Test:** `sealing_waits_for_a_full_gateway_that_is_alone_in_its_site_but_not_for_ever`.

**Cost:** all logs grow meanwhile.

**Open:** a disk that is still full after that trims, and those files are in one site until it has room for them. `site_losses` shows it. The case is in `audit/known/copies.py`.
