# early-coordinators-hide-undone-revocation

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a revocation was forced while all gateways were down. At the restore the aggregators started 8 s after the coordinators. The revocation was undone, and `status` had no mark.

**Cause:** a memo that came during the recovery was too late for its first step, and too early for the check of late memos. A gateway's memo always came then.

**Fix:** outside a recovery, the leader holds the newest memo of the undone time against the roster, whichever node has brought it and whenever. It counts only the changes from before the restore, so later enrolments can't hide a lost one.

**Tests:** the case of this name, and `a_memo_counts_whichever_node_brings_it_and_whenever`.
