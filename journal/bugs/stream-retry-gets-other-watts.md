# stream-retry-gets-other-watts

**Found by** a tester of the clients, in 0.5.0.

**Showed:** a stream's setpoint of 50 kW was answered with `power_w` 50,000. A sale then clamped it. A retry with the same `Idempotency-Key` got the same `map_version`, but 30,000 and `clamped`.

**Promise:** "a retry gets the first answer" (`docs/integrate/api.md`).

**Cause:** the log remembered only the version. The aggregator worked out `power_w`, `clamped` and `runs_out_in_s` for each request, from the reserve that it saw then. A dispatch's `runs_out_in_s` was made in the same way.

**Fix:** once an order with a key is carried out, the aggregator offers its figures in a second request, `Request::Tell`. The log keeps the first for that key and version, and every reply has those.

| Weighed | Why not |
|---|---|
| The figures in the order itself | That changes a frozen message, and each setpoint would wait for the reserve |
| Putting them into the order's outcome | An aggregator of 0.5.0 could not read the answer to a retry |

**Cost:** the reply to such a dispatch or setpoint waits for one more entry of the log. The order itself does not. If the majority goes between the two, the reply is a 503 that says so.
It acts once every coordinator has this release.

**Test:** the case of this name, which fails without the fix.
