# window-late-between-two-aggregators

**Open, and not traced. Found by** `audit/scenarios/catching-up-beats.toml`, at ef7695e7 and cd129166.

**Shows:** one aggregator keeps restarting with an empty disk, the other keeps pausing, and a gateway keeps dying. Two windows are published 1.13 s after their end, where `audit/check` allows 1 s.

**Test:** that drill, which `audit/run` plays. It is no case yet.
