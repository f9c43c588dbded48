# recovery-skips-last-holder

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** two gateways of four were down during a revocation. At the restore a third had lost its disk, and the fourth started 20 s late. The recovery did not wait. The late gateway was told to give up its folder, so about 540 acked readings were in no page, and the revocation was undone.

**Cause:** two offers were enough to spare one gateway, although the memos showed that both were short.

**Fix:** a gateway is spared only if some offer has as many changes as the memos know of.

**Tried:** waiting for any absent gateway beside a lost disk. That stopped the acks in `removal-hides-loss-after-restore` and `restore-leaves-live-windows-short`, where the roster was whole.

**Left:** if the aggregators' disks are lost too, nothing tells those clusters from this one. The recovery then ends with `ENROLMENTS MAY BE UNDONE`, and [the late gateway's readings are a named loss](late-gateways-readings-count-as-lost.md).

**Tests:** the case of this name, and `a_gateway_is_awaited_while_the_memos_know_of_a_later_roster`.
