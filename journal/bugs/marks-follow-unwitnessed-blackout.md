# marks-follow-unwitnessed-blackout

**Open, and not traced. Found by** `drills/field/unwitnessed-blackout.toml`, in one run at cd129166.

**Shows:** every server returns from a power cut with its wall clock an hour ahead, long before any device. 333 answers were `stale` over 3 s after the last fault, by both judges.

**Test:** that drill, which `audit/run` plays. It is no case yet.
