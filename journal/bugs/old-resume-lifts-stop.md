# old-resume-lifts-stop

**Found by** a trial of the console in a browser, in 0.3.0.

**Showed:** a Resume that hung at a paused aggregator lifted a later, confirmed stop. So did a `nordlicht resume` that was still under way,
and an Arm after a later `disarm`.

**Cause:** an order was void only if its sender had given up. While the sender waited, the aggregator or the client read the newest map
version and tried again.

**Fix:** an order carries a cluster time no later than when it was given. The log voids a resume or an arming if a stop or disarming is as
new (`state/precedence.rs`). A version would not do, since the aggregator that is asked for it may be the paused one. The aggregator dates a
request by the kernel's record of its arrival, less any TLS handshake that held it up. The client dates it by the time in a reply, less all
the time since it began, which no proxy can make too late; a slow reply makes it too early, so it tries five datings. The console sends the
time of the status on its screen.

**Tests:** `api/precedence.rs` (a paused aggregator, a proxy, and a resume right after a stop), `machine/precedence.rs`, and three in
`console/test/orders.test.js`. Only those of the console were run against the old code.

**Cost:** a new 412, and `unsafe` for one `getsockopt`. An aggregator whose clock is behind by more than a stop takes to confirm would
refuse a resume that follows at once.

**Left:** a client that sends neither `Given-At` nor `If-Match` is dated when its request reaches the machine. So a proxy that holds it, or
its own retry after the stop, still lifts the stop. Only requiring a header would end that, and every documented client would break.

**Ended in 0.5.** The header is required, and a resume without one gets 428. A version or time that lies in the future would lift any stop too, and gets 400.
That breaks clients that sent neither, and no other way exists: a retry of a request that never arrived equals a new order. Dating requests by the kernel's record
of their arrival is deleted, with its `unsafe`. The Rust client dated each call anew, so a caller's own retry had the same fault. It now takes a `Ticket`, which holds
the key and the moment of the decision. The tests are `a_resume_or_arming_that_does_not_say_what_it_lifts_is_refused` and `a_ticket_lifts_no_later_stop_and_acts_once_even_if_force_is_added`.
