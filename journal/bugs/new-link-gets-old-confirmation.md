# new-link-gets-old-confirmation

**Fixed.** Found by a tester of the clients and connectors, from an earlier lead.

**Shows:** a control room sends +0.05 MW by IEC 104 while the aggregators are paused for a second. It changes to a new link, and sends -0.05 MW there.
Its first answer on the new link is a positive confirmation of +0.05 MW. A master that matches answers by their address would take that for its own command's, which the station only then passes on.

**Breaks** `docs/integrate/iec104.md`, for such a master: "A command is confirmed and terminated only once the coordinators have agreed on it".

**Cause:** `Station::start` (`crates/iec104/src/station/mod.rs`) drops the queued answers, so that a link gets "nothing that was meant for an earlier one". But running and waiting commands stay, and `on_outcome` answers on whichever link is started.

**Fix:** a change of link drops the requests of the running and waiting commands, so they have no answers. The orders themselves go on, since one may be a stop.

**Test:** `audit/cases/answers/new_link_gets_old_confirmation.py`.
