# tenfold-devices-stall-gateway

**Open: the named cause is mended, but the case has not been right yet.** Found by a tester of control, in 0.5.0.

**Hang.** Part of the known issue `worst-day-collapses`. Three gateways on one core serve 400,000 devices, all acked within 1 s. `nordlicht load` then sends for 10 million, and goes back to 400,000.
Expected the gateways to recover. Got 2 to 19% acked within 1 s in the next three measurements, and in the last 1.1 to 1.3 million acks a second of 2 million.

Promise: audit/promises.md, "An overloaded gateway keeps acking, and recovers unaided".

Cause, as in journal/rest-before-backlog.md: `gateway/src/live/latest.rs`, `load`, walks every silent seat ten times a second for 10 minutes.

**Fix:** a silent seat costs no more than one that is heard, and a silent feeder next to nothing.

- Silent seats are summed without branches, as heard ones are. Each had cost a search in the roster's terms.
- A feeder that hears nobody keeps its sum until a frame comes, a seat ends or expires, or the bound of belief changes.
- A commit visits no seat of a feeder that has had no frame for three commits.
- An owner tells its copies of about 50,000 silent seats a second at most. By reading, it would have told all 3 million at once every 8 s, on the links that commits share.

**One run of a debug build gave no verdict.** Its sum of silent seats was not vectorised, which has been rewritten since, and its generator was 43 s late. In the flood, gateways and aggregators
were taken for down dozens of times, thousands of feeders moved each time, and `nordlicht load` then got no roster. That may be a second cause.

**Cost:** with very many silent seats, a copy learns of them later, by a second for each 50,000. A new owner reads from its log what it was not told.

**Tests:** `a_feeder_that_has_fallen_silent_is_summed_again_only_when_its_load_changes` compares the kept sum with a fresh one at every step. The case is `audit/cases/control/tenfold_devices_stall_gateway.py`.

**It still shows, and may have got worse.** In one run after the change to silent seats, the gateways acked 0.14 of 2 million readings a second once the flood had ended. The tester's runs of 0.5.0 had 1.1 to 1.3 million. The two were not compared on the same cores.
On a debug build, gateways and aggregators were marked as down dozens of times, and thousands of feeders kept moving. Look there first.
