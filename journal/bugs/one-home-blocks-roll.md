# one-home-blocks-roll

Found by a tester of the operator's tools. It is a regression, from the fix of [wait-ignores-broken-relay-path](wait-ignores-broken-relay-path.md).

**Shows:** the only running device of a feeder can't reach one relay. `status --wait` doesn't pass: `without relay:1, some feeders would have no relay that a controller and their devices reach`.
So no node of any role can be rolled, and the message names no feeder. A device that hears nothing at all has every relay and controller named, although no restart would cost it anything.

**Promise:** a release or a rotation rolls by `status --wait` (`docs/operate/upgrading.md`).

**Cause:** a relay calls a feeder unreached if most of its running devices get no answer, however few they are. `indispensable` in `aggregator/src/query/spare.rs` now acts on that.

**Fix:** the wait takes a feeder's word on its relays only from three running devices, and ignores one that hears neither.

**Test:** the case `one-home-blocks-roll`.
