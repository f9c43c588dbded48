# restarted-agent-claims-nothing

**Found by** an outside test of the fixes after 0.6.0. 0.6.0 has it too.

**Shows:** A car of 11 kW and 20 charging batteries shared a feeder of 25 kW. The agent was restarted, and the charger had yet to call again. The batteries got the car's room at once, and the feeder drew 35.3 kW, or 141%, for all 20 s that were watched. With only the charger's link down, the feeder stayed within its limit.

**Cause:** From reading. `Follower::is_silent` is false until there has been a measurement, and `claim_from` then states 0 W. So the new boot's hello replaces the demand that the cluster had kept. The code is the same for Modbus and MQTT.

**Fix:** A device is silent until its appliance has shown a power or a status, so the cluster keeps the demand that it knew.

**Cost:** The cluster hears no hello from a device whose appliance has never answered, and its seat comes only after the first value.

**Test:** `audit/cases/homes/restarted_agent_claims_nothing.py`.
