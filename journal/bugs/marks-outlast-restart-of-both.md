# marks-outlast-restart-of-both

**Open. Found by** [the final check](../final-check-of-0.6.md).

**Shows:** after both gateways of a feeder have restarted together, some answers stay `stale` for longer than the 3 s that the checks allow. The marks err on the safe side.

| Part | What had restarted | Answers | The last was read after |
|---|---|---|---|
| Plan `backlogs` | Both holders, amid a backlog | 228 | 3.3 s |
| Plan `archive` | All nodes, for a restore | 15 | 3.8 s |
| Plan `missed-restores` | The same, but for a relay | 2 | 3.9 s |
| `drills/field/resend-after-restart.toml` | All gateways and aggregators | 6 | 3.5 s or more |

In the three plans each mark had the cause `unconfirmed`, and each plan's marks were of one or two feeders and their region. The drill's causes were not read.
[An earlier check](../checks-of-the-speed-work.md) saw marks of 3.7 and 4.2 s in the same places.

**Cause, as far as it is known.** A restarted gateway's log is in doubt until its partner has vouched for it (`Catalogue::doubt_log` and `vouch`). Why that takes some feeders over 3 s was not traced.
In `backlogs` the marks ended as the first owners were moved back, so the comparison may wait for that move.

**One cause is fixed.** The doubt covers a few seconds, but waited until the feeder's whole horizon agreed, which a backlog or a new copy delays. The owner now reports from which window on both disks agree, and the catalogue ends the doubt from there on.
`and_soon_after_both_holders_restart` in `rig/deterministic/tests/refills.rs` shows that. The plans above have not been played since, so other causes may be left.

The plans show it in some runs only: `backlogs` had held in the rehearsal.
