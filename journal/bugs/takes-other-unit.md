# takes-other-unit

**Found by** a tester of the agent, in 0.5.0.

**Shown.** While unit 1 restarted, the agent moved to unit 2 for good, steered it, and saved its power under unit 1's device.

**Cause.** Every connection searched the usual units anew.

**Fix.** The unit and the serial number are kept in a file, and checked at each connection.

Remembering them in memory would pass the case. But after a power cut, the agent and the inverters start together, and DHCP may swap their addresses.

**Left.** At its very first start, an agent without `unit` takes whichever answers.

**Test.** The case of this name, which is wrong on 0.5.0. Also `restarted-agent-takes-other-inverter`.

**Cost.** Whoever replaces an inverter must delete that file, as the log says.
