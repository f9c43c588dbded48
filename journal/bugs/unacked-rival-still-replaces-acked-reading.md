# unacked-rival-still-replaces-acked-reading

A part of [two-readings-one-slot](two-readings-one-slot.md). **Found by** a tester of the latest fixes.

**Showed:** an owner died with unacked readings, and its successors acked a twin's for those slots. After one more fault the unacked ones were sealed. The loss was named as `contested`.
A former holder that doesn't become the copy keeps its reading, and offers it again.

| The further fault | Cause | Fix |
|---|---|---|
| One of the successors is away at the sealing | The former owner sealed too. It had one vote against its reading and needed two, and the sealer with the lower number prevailed | If just one sealer has held every tenure of a contested feeder's period, it heeds no votes and its file stands (`coordinator/src/history/sealing.rs`, `prevailing`) |
| The new owner comes back with an empty, old or damaged disk | It took the former owner's offer before its copy's blocks, and then overruled the copy | For up to 5 s after a start or damage, it puts off other offers of a feeder until it agrees with its copy (`gateway/src/gateway/copy.rs`, `puts_off`) |

**Tests:** `an_acked_reading_is_sealed_though_one_of_its_gateways_is_away` and `an_owner_that_has_lost_its_log_takes_the_acked_reading_from_its_copy` in `rig/deterministic/tests/twins.rs`. Damage at a start was played on real processes only, and damage that is found later not at all.

**Cost:** a contest that sealing is the first to find has the period sealed again. Contested feeders may get files of their own. After a start, what only a former holder has comes up to 5 s later, and a backlog of those windows waits for it.

**What failed:** putting offers off while the intake stayed open. An old disk can pass for a holder that has handed over, so in seed 1065273 a misdated reading got the slot of an acked one.
Putting them off only for an empty or damaged log missed old disks, and zeroed bytes that pass for a torn write.

**Left at first:** the unacked reading can still win in two cases. The first is `known_unacked_rival_still_replaces_acked_reading` in the same file.

- The new owner has lost the acked one, and its copy is silent for 500 ms, or takes over 5 s to give it back.
- One successor misses the sealing, and after further moves the other is not a holder of every tenure of the period.

The former holder could also take the owner's reading when it hands over. That was not built: it takes a new exchange that must outlast cuts and restarts, and does nothing for a holder that returns after the horizon.

## Ended in 0.5

No reading replaces another any more: [both are kept](../keep-both.md). The known test now passes, as `an_owner_that_has_lost_its_log_keeps_the_acked_reading_though_its_copy_is_slow`.
