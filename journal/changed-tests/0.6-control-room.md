# Changed tests: the control room's client

`audit/control_room` timed out in `Room.connect` in 3 of 6 runs on a crowded machine. The station was suspected, since its client of the API had just changed. The cause is two races in the test's client, c104 2.2.0.

| Race | Evidence |
|---|---|
| With `Init.ALL`, a thread of c104's is to send STARTDT, and sometimes never runs that task | The client stays `OPEN_MUTED`, and its socket has sent 0 bytes. Its debug log has no `unmute`, and at the end "Tasks dropped due to stop" |
| c104 misses an answer that comes before it has begun to wait, and gives up after its timeout of 30 s | Its log has both answers to the interrogation, then "Await", then "Timeout". This is what the old set-up took for a client that believes itself muted |

| Clients, one after another, each on one crowded core | Never sent STARTDT | Missed an answer |
|---|---|---|
| Old set-up, station of 0.5.1 | 17 of 137 | 1 |
| Old set-up, station of 0.6 | 16 of 159 | 1 |
| New set-up, station of 0.6 | 0 of 168 | 0 |

A first try sent the requests from the test, and let c104 wait for the answers. 7 of 58 clients then hit the second race.

| Test | Before | After |
|---|---|---|
| `Room.connect` | c104 sent STARTDT, an interrogation and a clock synchronisation by itself, and their answers were not checked. A client that had data and stayed muted was replaced once | The test sends each of the three once. STARTDT must be confirmed, the interrogation confirmed and terminated, and the synchronisation answered. No client is replaced. Data must come as before |
| `test_values_are_the_fleets…` | c104's word that the interrogation and the test command succeeded | The causes in the received frames: confirmed and terminated, and confirmed |
| `test_a_second_link_takes_over…` | c104 could interrogate again after the second STARTDT | It doesn't, so the station must send its values unasked |
| The day's wait for the lease's holder | It raised a `TypeError` if the status named no holder, which happened once at a load of over 100 | It waits for one, as it was meant to |

**Left:** `Master.command` still lets c104 wait. A missed answer costs 30 s there, and reads as a refusal.
