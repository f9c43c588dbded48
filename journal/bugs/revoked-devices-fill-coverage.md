# revoked-devices-fill-coverage

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** both gateways of a feeder were cut off, and 10 of its 20 devices were revoked with `--force`. 315 to 329 of their readings were acked afterwards. 25 of 25 unmarked windows had a coverage of 1.0 and 10,000 W, from revoked devices alone.

**Cause and fix:** as for [a forced move](forced-move-counts-twice.md). The windows are now `stale`, with the cause `roster`.

**Tests:** the case of this name, and `revoked-devices-fill-coverage-in-long-cut`.
