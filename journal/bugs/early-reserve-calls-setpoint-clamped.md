# early-reserve-calls-setpoint-clamped

**Found by** a tester of the core, in a record of clients' requests. The fix of [setpoint-said-clamped-is-given](setpoint-said-clamped-is-given.md) leaves it.

**Shows:** about 0.2 s after a resume, and with no fault, the reply to a stream's 90 kW says `power_w: 33000, clamped: true`. The devices then give 90 kW for as long as it holds. Another reply said 3 kW for 27 kW.

**Promise:** a setpoint is clamped to "all that the region can spare", and says so (`docs/operate/products.md`).

**Cause:** stopped devices claim no headroom, and greet one by one after a resume. `is_telling` in `aggregator/src/http/dispatch.rs` doubts only a reserve of exactly 0, so it believes a command that has counted the first few.

**Fix:** a resume or an arming outdates the reserve as a new limit does. The reply then has no `power_w`, for about a second.

**Test:** the case `early-reserve-calls-setpoint-clamped`. It is a race, which showed in two runs of two.
