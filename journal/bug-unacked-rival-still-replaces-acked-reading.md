# unacked-rival-still-replaces-acked-reading

A part of [two-readings-one-slot](bug-two-readings-one-slot.md). **Found by** a tester of the latest fixes.

**Showed:** an owner died with unacked readings, and its successors acked a twin's for those slots. After one more fault the unacked ones were sealed. The loss was named as `contested`.
A former holder that doesn't become the copy keeps its reading, and offers it again.

| The further fault | Cause | Fix |
|---|---|---|
| One of the successors is away at the sealing | The former owner sealed too. It had one vote against its reading and needed two, and the sealer with the lower number prevailed | If just one sealer has held every tenure of a contested feeder's period, it heeds no votes and its file stands (`coordinator/src/history/sealing.rs`, `prevailing`) |
| The new owner comes back with an empty disk, or finds damage | It took the former owner's offer before its copy's blocks, and then overruled the copy | It puts off other offers of a feeder until it agrees with its copy, for up to 5 s (`gateway/src/gateway/copy.rs`, `awaited_copy`) |

**Tests:** `an_acked_reading_is_sealed_though_one_of_its_gateways_is_away` and `an_owner_that_has_lost_its_log_takes_the_acked_reading_from_its_copy` in `rig/deterministic/tests/twins.rs`. Damage has none of its own.

**Cost:** a contest that sealing is the first to find has the period sealed again. Contested feeders may get files of their own. After an empty or damaged disk, what only a former holder has comes up to 5 s later.

**What failed:** putting offers off after every start. An old disk can pass for a holder that has handed over, so the owner took readings meanwhile. In seed 1065273 a misdated one got the slot of an acked one.

**Open:** the unacked reading can still win in three cases. The first is `known_unacked_rival_still_replaces_acked_reading` in the same file.

- The new owner comes back with an old or shortened log, and keeps the feeder.
- Its copy is silent, or takes over 5 s to give back what an empty or damaged log has lost.
- One successor misses the sealing, and after further moves the other is not a holder of every tenure of the period.

The former holder could also take the owner's reading when it hands over. That was not built: it takes a new exchange that must outlast cuts and restarts, and does nothing for a holder that returns after the horizon.
