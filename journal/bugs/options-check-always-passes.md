# options-check-always-passes

**Fixed.** An aggregator that was cut off answered `OPTIONS /healthz`, as HAProxy asks, with 200.

**Cause:** the layer for browsers answered every `OPTIONS`.

**Fix:** any `OPTIONS` that is no preflight gets the answer of `/healthz`, on any path.

**Test:** the case `healthy-aggregator-takes-no-stop`.
