# full-gateway-never-gets-room

**Found by** a tester of the gateways' fixes, in the first fix of [full-disk-trims-only-copy-in-its-site](full-disk-trims-only-copy-in-its-site.md).

**Showed:** a gateway that was alone in its site, and whose log had filled its disk, stayed failed. All later readings were acked in one site.

**Cause:** it was to trim only after a supplement, which needs room.

**Fix:** sealing waits for it instead, and only for `repair_after_s`. Then it trims like any other source, unless [that would give it no room](full-disk-trims-only-copy-in-its-site.md).

**Test:** `sealing_waits_for_a_full_gateway_that_is_alone_in_its_site_but_not_for_ever`.

**Cost:** new readings are in one site for that long, and afterwards the older ones are.
