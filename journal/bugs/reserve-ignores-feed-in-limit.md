# reserve-ignores-feed-in-limit

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** Two batteries of 4 kW are limited to 25% by `WMaxLimPct`, one in model 704 and one in model 123. The reserve up is 8,000 W. Full activation writes setpoints of 4,000 W, and gives 2,000 W in all. The inverters are mocks.

**Promise.** `docs/integrate/agent.md`: an inverter "that holds somebody else's limit or setpoint in these models only reports". The reserve is what full activation gives.

**Cause.** `Control::choose` looks only at models 704 and 124 of a battery, and `SETPOINT` knows only `WSetEna` of 704. Nothing reads that model's `WMaxLimPctEna`, for solar inverters either.

**Fix.** A battery's offer and setpoints stay within `WMaxLimPct` of either model. The agent never writes those points of a battery, so its timer can't end them. A solar inverter with that limit in model 704 only reports.

**Test.** The case of this name, which is wrong on the build before.
