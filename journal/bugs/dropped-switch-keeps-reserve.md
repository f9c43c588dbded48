# dropped-switch-keeps-reserve

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** An inverter confirms every write and keeps its timer, but `WSetEna` reads back as off. After 20 s of full activation it gives nothing, the reserve has its 4,000 W, and the log says `following`. The inverter is a mock.

**Promise.** The reserve is what full activation gives.

**Cause.** `Tenancy::set` reads back the timer and the mode, but never the switch or the value.

**Fix.** A switch that still reads as off 2.5 s after it was written bars the inverter, like a timer that isn't kept. Only a setpoint can test that, so it is offered and tried again after a minute.

**Test.** The case of this name, which is wrong on the build before.
