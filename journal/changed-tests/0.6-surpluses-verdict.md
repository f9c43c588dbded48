# Verdict on the surpluses' tests, and on the proof of the unwitnessed setback

A second reader, who wrote none of it, read the commit "Flag final windows whose files a restore has added to" and [the proof](../unwitnessed-setback.md). The tests pass. None was run against the code before it.

**Nothing is looser.**

| Change | Verdict |
|---|---|
| `known_restore_hides_late_reading` became a passing test with another set-up | Stricter. The old one let a sealed file gain a reading, which can't happen, and accepted any window that wasn't `final`. The new one demands the count, `final`, and `late` on just that feeder and period |
| The aggregators' scripted coordinator takes surpluses | Sound. But no test of the coordinator alone covers its own handling of them. Only story 446 does |
| `checks_windows` | Off only in `answers_after`, which only the new test calls. The other stories check what they did |

**The proof holds, with one gap in its wording.** The three worlds don't start from quite the same bytes: every node saves the last map version that it had, and a relay's may be from after T.
That shows only that the cluster ran on. The sound world must therefore be one in which the gateways stop at T and the other nodes run on, and the rest follows as written.

Its test shows less than its name says:

- It compares the exports and the named losses of the three worlds, but not their windows. So nothing demands the one possible mark, `stale` until the comparison, in these worlds.
- Since [aggregators keep memos](../aggregators-keep-memos.md), a memo can expose the other folder before any count does. Only the snapshot still shows that a count is enough.
