# Which limits of restores and stored data are bugs

Each line under "Restores" and "Stored data" in [the manual](../docs/known-issues.md) was held against the promises. Those that broke one have their entries in [bugs/](bugs). These are the others.

| Limit | Why it stays |
|---|---|
| Snapshots of every disk need a witness | Without one, [the disks look as after a long power cut](bugs/rollback-unnoticed.md) |
| A restore can leave spare copies | Nothing is deleted before its replacement is proven, and a restored catalogue can't prove that of a file which it never listed |
| A gateway that is added again can bring `late` readings | [A `final` window never changes](closed-periods.md). Time stays open for a gateway that a memo names, and for the loss that its removal names, so [those files count](bugs/readded-gateway-file-counts-nowhere.md) |
| Old servers out of reach go on commanding | Nothing can tell them of the restore |
| Moved devices' backlogs wait for absent gateways | Otherwise [they can count twice](bugs/late-pair-doubles-undone-move.md) |
| Devices may have to reboot for a new cluster with old keys | Taking a lower epoch while running is what the fence forbids |
| A possible loss although nothing is missing | The disks that could say what they held are gone. Disks that did hold readings would look the same |
| Without an archive, old commands are only with two aggregators | That outlasts any one node or site, as promised |
| No `final` while a holder is away | It may have readings that nobody else has |
| `final` windows keep their sums after a loss | They never change |
| No disk is freed while the archive is down | The gateways then have the only copies |
