# bypass-never-returns

**Found by** a tester of control, in 0.5.0.

**Shown.** 600 devices that had bypassed their concentrator still sent direct 65 s after it had recovered. 1,820 joins were shed.

**Cause.** That of [relay-join-is-shed](relay-join-is-shed.md).

**Fix.** The same.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** None more.
