# returned-site-counts-twice

**Found by** a tester of the core. It came with the fix of [unseen-load-erased-by-another](unseen-load-erased-by-another.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. The relays restart in turn, and the site comes back, heard by all. A setpoint then gets only 57% of the feeder's limit of 20 kW.

**Promise:** control.md, a push may use the room up to 97% of the limit.

**Cause:** `Unseen::on_counted` lowers the demand only by `returned_w`, and a new register doesn't know that the seat was absent. It also adds the ticket to `Others::devices`, so `doubt_w` sees no device too many.

**Fix:** once a register of its feeder has started anew, any new ticket passes for a return.

**Left:** a newcomer can then [erase the site's demand](unseen-load-lost-with-controllers.md), as it always could before.

**Test:** the case of this name, which the tester saw fail without the fix.
