# station-keeps-old-api-authority

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** a station and a follower ran with `--dir` while `rotate api` was carried out by the manual. The station's frequency was then invalid, it refused every stop for 15 s, and 8 of 8 devices went on obeying. The follower delivered nothing and didn't exit.

**Cause:** `Client::open` read the authorities once. The fix of [station-keeps-old-token-key](station-keeps-old-token-key.md) had mended the same mistake for the token keys alone. The aggregators' addresses and the link keys were as old.

**Fix:** such a client takes all four from `PresentDir`, which reads the folder again when `admin/keys.toml` or `admin/cluster.toml` has changed. So it also stops trusting an authority that has ended.

**Cost:** a few `stat` calls for each request, which had parsed the keys before.

**Weighed:** reading the folder again only after a failure. Every later read would first fail on the old connections, and an ended authority would stay trusted.

**Test:** the case of this name.
