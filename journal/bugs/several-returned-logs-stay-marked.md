# several-returned-logs-stay-marked

**Open.** The fix of [returned-readings-stay-marked](returned-readings-stay-marked.md) leaves it.

**Shows:** both copies of a sealed file are lost, and it takes two or more removed gateways to bring all its readings back. One of their logs also has readings that were never acked.
Pages have every reading, but the loss stays `possible` and they stay `stale`.

**Cause:** only the lost file's count and fingerprint are left. Each gateway looks for the blocks without which its own log adds up to those, and no single log does.

**No fix was built.** Two were weighed:

| Option | Why not |
|---|---|
| The last gateway takes the earlier supplements off the lost seal | It helps only if those had no extra reading. A log that left a pair mostly has some |
| Each gateway seals its last blocks as files of their own, and the catalogue tries their subsets | It tries 10 files at most, a log can have thousands of such blocks, and each file is listed for good |

**Left to try:** each gateway tells the leader the sums of its last blocks, and nobody seals until all expected logs are back. The leader can't know which removed gateways will return, so it would have to split listed files later.

**Test:** `known_several_returned_logs_stay_marked`. It plays the gateways' search, and no cluster.
