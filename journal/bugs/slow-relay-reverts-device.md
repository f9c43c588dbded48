# slow-relay-reverts-device

**Open, and not reproduced.** The manual listed it as a limit.

**Showed:** in one of over 550 simulated runs, a device fell to its default for a moment while one of its relays was slow, or cut off from the other. The seed is not on record.

**Tried:** 450 deterministic runs in which one relay's messages to or from other nodes were lost, or 150 ms to 2 s late, for 4.5 s. And one drill of 0.5.0 with 2,000 devices, and four such faults of 10 s. No device reverted, so it has no test.
