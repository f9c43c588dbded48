# windows-stay-fallen-after-return

**Showed:** the outside check, on a machine with eight runnable threads a core. After a long blackout, the last 9 s before it stayed at revision 0 and `stale` for 12 to 24 s after their holders had returned.

**Cause, by reading:** the recount goes newest first, and took unsealed chunks one at a time, since nobody knows their size. The blackout's 60 empty ones came first, at a round trip each.

**Fix:** after a light count it asks for eight together.

**Test:** none of its own. The delay needs a crowded machine.

**Cost:** a gateway may be asked for 80 s of a region at once.
