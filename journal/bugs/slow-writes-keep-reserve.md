# slow-writes-keep-reserve

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** An inverter answers reads at once, and takes 1.2 s for a write. Under full activation it offers its 4,000 W again and again, 943 W on average, and gives 187 W. Writes of 0.9 and 1.7 s did the like, and those of 0.6 s were fine.

**Promise.** The reserve is what full activation gives. `docs/integrate/agent.md`: an inverter that needs over 300 ms for a request only reports.

**Cause.** `Metering::is_slow` times only polls. The three writes of a first setpoint keep the meter unread for over 2.5 s, so the agent releases the inverter, learns its baseline, and offers it anew.

**Fix.** Writes are timed too, and the meter is polled between them: [slow-writes-fall-short](slow-writes-fall-short.md). An inverter whose writes are too slow offers nothing until a trial write is quick enough.

**Test.** The case of this name, which is wrong on the build before.
