# concentrator-deadlocks-on-swapped-addresses

**Found by** a tester of devices and clients. It came with the fix of `twin-acked-not-saved`, and was never released.

**Showed:** after a power cut, 40 devices got each other's addresses, and their concentrator barred all of them for good.

**Cause:** any frame of a link kept its seat busy, even one that named another seat.

**Fix:** a seat is busy for 2 s after the last frame that named it.

**Test:** `devices_that_swap_their_addresses_get_their_seats_back`.
