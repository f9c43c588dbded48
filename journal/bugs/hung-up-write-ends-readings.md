# hung-up-write-ends-readings

**Found by** a tester of the clients and connectors. The inverter is a mock.

**Shown.** A dongle allows only reads, and hangs up at each write. The inverter reports until its first order. It then sends no reading any more, even after the order has ended. The log has only errors such as "Operation now in progress".

**Promise.** `docs/integrate/agent.md`: an inverter that refuses writes only reports, and the log says why.

**Cause.** The model counts as borrowed from before the first write. Each new connection sends the release before its first poll, and is ended by that. `Setbacks` lasts only for one connection, and counts only answers.

**Test.** The case of this name.
