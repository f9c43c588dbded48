# returned-site-keeps-old-demand

**Found by** a tester of the core.

**Shows:** a site of 8 kW has reached only relays, and goes offline. It comes back, heard by all, and draws 500 W. A setpoint then gets only 59% of the feeder's limit of 20 kW.
A feeder that wants 93% of its limit is curtailed to 76% in the same way.

**Promise:** control.md, a feeder gets relief only for a demand beyond 97% of its limit, and a push may use the room up to that.

**Cause:** `Uncounted::on_claims` caps `returned_w`, which is the site's last baseline, by the rise of the census, which is its new one. The difference stays in `Unseen`.

**Fix:** the cap is gone.

**Test:** the case of this name, which the tester saw fail without the fix.
