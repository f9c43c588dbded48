# marks-wait-for-refill

**Open. Found by** `drills/overload/loss.toml`, once drills logged the cause of each mark.

**Shows:** after a busy gateway's death, its feeders' last windows stay `stale` for longer than the 3 s that the judge allows.
With 896,000 devices on four gateways that filled 74% of one core of a Zen 5, there were 457 such answers. All had the cause `handover`, and they ended with the second copies, after 4.4 s.

[Later runs](../overload-at-70-percent.md) had 548 to 983 after each loss of a gateway or a site. A rolling restart had 3,900 to 6,400. Most of its marks were `unconfirmed`, which also waits for a comparison, and was not traced.

**Cause:** an aggregator can't know what a dead owner had acked and not yet published. It takes the heir's word that the feeder equals its copy. That copy is new, so the word waits for the whole refill.
The heirs had no spare time for 3 s, and so fetched a page in each beat, or about 6 MB a second each. With a longer history the marks last longer. They err on the safe side.

| Option | Why it is not built |
|---|---|
| Let the word cover the windows from some time on. The refill begins with the newest, which are the ones in doubt | The right fix. It changes what a mark rests on, and a backlog can put any window in doubt, so it needs the simulation's whole sweep |
| More pages in a beat | It takes their time from live readings, and does nothing for a long history |

The 855 such answers [on separate machines](../separate-machines-again.md) began 13 s after a site's return, which is when feeders moved to it in a later run. Their cause was not kept, so they may be another bug.

`audit/roll` failed [the final check](../final-check-of-0.6.md) for 57 such answers, up to 4.6 s after a gateway's restart. Its gateways were 37% busy in calm. Their cause was not kept either.

**Test:** the case plays that drill. It needs ten idle cores, and runs only by name.
