# Leads about saved readings that were ruled out

Each was ruled out by reading the code, and none was played.

| Lead | Why it no longer holds |
|---|---|
| Fsyncs that stall for over 11 minutes add to `final` windows. So does a full disk whose buffer is written after a handover | Only listed files make a window `final`, and one that comes for closed time is late. Nor is such a reading acked: a commit is given up after 30 s, and acks nothing that has settled (`release_acks`) |
| A forced removal or a damaged block, between the count of a log and its sealing, leaves `final` windows too high | The final count replaces that of a log, whatever has taken the readings. See [final-counts-readings-of-a-lost-disk](bugs/final-counts-readings-of-a-lost-disk.md) |
| A misdated reading takes the slot of an acked one that only a third gateway has | [Both are kept](keep-both.md) |
| A damaged block with a contested slot leaves a copy's sums wrong | That code is gone. A sum that differs only makes the device send again |
| `doubt_log` ends at a tentative time | It [ends undated](undated-ends.md), and torn logs are in that fix's test |

Three more had become bugs of their own, and are fixed: [cut-off-gateway-refuses-reinstated](bugs/cut-off-gateway-refuses-reinstated.md), [removal-hides-loss-after-restore](bugs/removal-hides-loss-after-restore.md) and [removal-leaves-bad-object](bugs/removal-leaves-bad-object.md).
