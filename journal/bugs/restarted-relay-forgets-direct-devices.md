# restarted-relay-forgets-direct-devices

**Found by** `audit/scenarios/relays-direct.toml`, which had an edge of 1.2 s in some runs.

**Showed:** a relay died 64 ms after the other's process had started. Commands were signed on time, and reached each direct device only once it had greeted, which took up to 1.3 s.

**Cause:** a relay that starts borrows its listeners from the other, and that was gone before it could answer. Controllers keep the addresses of concentrators, but not of direct devices.

**Fix:** a relay saves its listeners in its file `listeners`, on a thread of its own. At its start it borrows those of the feeders that it still has, if the file is under 100 s old. Nothing waits for that disk.

**Weighed:** depositing direct devices with the controllers is work for each device in one place. Asking the other relay sooner only narrows the race.

**Cost:** about 10 bytes for each listener, written and synced when the addresses change, and otherwise every 33 s. That is at most once a second, and once in 9 s with 160,000.
The devices' addresses are now on a relay's disk. A device that has come since the last saving, or whose relay has an empty disk, still waits for its own greeting.

**Test:** the case `restarted-relay-forgets-direct-devices`. Without the fix, none of its 40 devices got a command.
With the drill's second kill 20 ms after the start, the edge took 998 ms before and 65 after, in one run each.
