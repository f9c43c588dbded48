# hung-up-write-ends-readings

**Fixed. Found by** a tester of the clients and connectors. The inverter is a mock.

**Shown.** A dongle allows only reads, and hangs up at each write. The inverter reports until its first order. It then sends no reading any more, even after the order has ended. The log has only errors such as "Operation now in progress".

**Promise.** `docs/integrate/agent.md`: an inverter that refuses writes only reports, and the log says why.

**Cause.** The model counts as borrowed from before the first write. Each new connection sends the release before its first poll, and is ended by that. `Setbacks` lasts only for one connection, and counts only answers.

**Fix.** Setbacks outlive the connection. After three writes running have ended it, the inverter only reports, and gets one write a minute.

**Test.** The case of this name, which is wrong on the build before.
