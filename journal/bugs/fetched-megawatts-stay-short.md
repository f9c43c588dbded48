# fetched-megawatts-stay-short

**Found by** a tester's reading of the code, as two leads. Both showed in the aggregator's seeded world. Neither was played on real processes.

**Showed:** if one owner had heard only the gateway and the other only the controller, both ended with `asked_w` null, although both then had the commands.
And a new owner kept the holes in the megawatts of the chunks that it had fetched, until its next start.

**Cause:** of two balances, the one with more devices stands, whatever it knew of the commands. Only a start or a count of readings made history ask the gateways again.

**Fix:** it also asks for a fetched chunk that falls short, and whenever a merge drops the balance that knew more commands (`aggregator/src/history/region.rs`).

**Cost:** one question to the gateways and controllers for each such chunk.

**Tests:** `one_owners_devices_and_the_others_commands_make_up_what_was_asked` and `a_new_owner_asks_for_the_megawatts_that_a_fetched_chunk_lacks`. Both failed without the fix.
