# drops-busy-release

**Found by** a tester of the agent, in 0.5.0.

**Shown.** An inverter answered the release with "busy", and fed in for 3 s more after a stop.

**Cause.** A release counted as done once it was sent.

**Fix.** It is sent after every poll until it reads back. After 3 s of that the appliance offers nothing, and the log says why.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** A release takes two reads more, one of them before its write.
