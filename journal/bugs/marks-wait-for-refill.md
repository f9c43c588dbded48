# marks-wait-for-refill

**Fixed in part. Found by** `drills/overload/loss.toml`, once drills logged the cause of each mark.

**Shows:** after a busy gateway's death, its feeders' last windows stay `stale` for longer than the 3 s that the judge allows.
With 896,000 devices on four gateways that filled 74% of one core of a Zen 5, there were 457 such answers. All had the cause `handover`, and they ended with the second copies, after 4.4 s.

[Later runs](../overload-at-70-percent.md) had 548 to 983 after each loss of a gateway or a site. A rolling restart had 3,900 to 6,400. Most of its marks were `unconfirmed`, which also waits for a comparison, and was not traced.

**Cause:** an aggregator can't know what a dead owner had acked and not yet published. It takes the heir's word that the feeder equals its copy. That copy is new, so the word waits for the whole refill.
The heirs had no spare time for 3 s, and so fetched a page in each beat, or about 6 MB a second each. With a longer history the marks last longer. They err on the safe side.

**Fix:** the owner also names the window from which on it has nothing left to compare. An aggregator cuts each of its doubts there, by the rules by which it ends them for the whole word.
A backlog that the copy lacks moves that window forward again, and is named as withheld, as at any other time. The window travels in a trailer, so a node of 0.6.0 goes by the whole word as before.
More pages in a beat would have taken their time from live readings, and done nothing for a long history.

On the way: if a refill took over 40 s, a dead owner's oldest windows left the heir's ledger uncompared, and the whole word then cleared them too. They now stay marked until they are counted. That is from reading, and has no test.

**Left:** a dead owner may have acked a backlog of any window, so older windows stay `stale` until the refill has reached them.
And saturated heirs still fetch only a page in each beat. One run of `loss.toml` since, with 62,000 devices on 30% of a core and a load of 77%, had 121 needless marks. Live readings were on time after 2.5 s, and the backlog took 10.4 s, against 6.

The 855 such answers [on separate machines](../separate-machines-again.md) began 13 s after a site's return, which is when feeders moved to it in a later run. Their cause was not kept, so they may be another bug.

`audit/roll` failed [the final check](../final-check-of-0.6.md) for 57 such answers, up to 4.6 s after a gateway's restart. Its gateways were 37% busy in calm. Their cause was not kept either.

**Tests:** the case plays that drill. It needs ten idle cores, and runs only by name. It fails as `WORSE` if a mark comes over 11 s after the death, a little more than the longest backlog above. In `rig/deterministic/tests/refills.rs`, refills stop at some age. The last seconds must clear within 3 s, and no window with an unpublished backlog may.
Without the fix the last seconds stayed marked for 6 s, until the test ended. 1,000 seeds of the second demand passed, and so did 400 of the usual sweep. The planted bug `owner-vouches-too-early` fails 13 of 16.
