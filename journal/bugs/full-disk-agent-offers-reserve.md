# full-disk-agent-offers-reserve

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 passes the case.

**Shown.** The agent's disk is full when its first order comes. It never writes the setpoint, and goes on offering 4,000 W and saying `following` for most of the time. The reserve was 2,764 W on average, and the battery gave nothing.

**Promise.** The reserve is what full activation gives. `docs/integrate/agent.md` says that the agent ends if it can't write its state.

**Cause.** `Tenancy::set` first saves the model's words, with `Record::keep_found`. `Inverter::write` takes that failure for one of the connection, so the link connects again and offers anew, for good.

**Fix.** While its record can't be saved, the inverter only reports, and the log says why. The agent tries again at each refresh. The first order still finds that out, since nothing is written before.

**Test.** The case of this name, which is wrong on the build before.
