# one-copy-for-long

**Found by** an outside test of 0.6.0. The manual had listed it as a limit.

**Shows:** 91 s after their owner's death, 80 acked readings that were over 10 minutes old were still on one gateway, beside two idle ones. Younger ones had two copies after 1 s.

**Cause:** a new copy fetches only the horizon. Older readings get a second copy by being sealed, and sealing was hurried only once the dead gateway had been away for `repair_after_s`, which is 10 minutes. That wait is meant for terabytes of sealed files.

**Fix:** a log's readings are sealed at once when one of their holders has been away for 20 s. A restart takes less, and is followed by a sealing anyway, which needs no stand-in.

**Cost:** after an absence of over 20 s, a stand-in fetches up to 20 minutes of the gateway's readings, and the gateway compares its log with those files when it returns. That is [side work](../side-work-budget.md).

**Test:** the case.
