# passed-cloud-doubles-dispatch

**Found by** an outside test of the fixes after 0.6.0. It is new since 0.6.0.

**Shows:** Four SunSpec solar inverters of 4 kW gave a dispatch of -6.4 kW. A cloud halved the sun for 12 s. Twenty seconds after it had passed, they gave 14.4 kW, which is 225%, while the region showed 6.4 kW delivered. By the code, that lasts until the order ends.

**Cause:** From reading. Under the cloud an inverter claims what it shows (`Baseline::unbound_w`), so the controller doubles the activation. That order reaches below the cloudy power, and `Baseline::on_steered` takes that for the baseline. The cap falls from 2,400 W to 400 W, and hides the sun's return. The agent's page admits this for an inverter that is first capped under a cloud. Now a passing cloud does it too, which [the design](../claims-of-the-agent.md) meant to avoid.

**Fix:** The part that caused it is undone: under a cap, a solar inverter keeps its baseline, as in 0.6.0. A cap that goes by the cloudy power hides the sun's return, and only a release could show that.

**Cost:** A cloud over a capped inverter counts as delivered power again: [cloud-ends-dispatch](cloud-ends-dispatch.md). Cars still claim what they show, so a passing dip may hold one down likewise. That was not tried.

**Test:** `audit/cases/homes/passed_cloud_doubles_dispatch.py`.
