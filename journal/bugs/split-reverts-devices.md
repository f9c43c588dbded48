# split-reverts-devices

**Found by** a tester of control, in 0.5.0.

**Showed:** one site of three is cut off from the others for 25 s, with 36,000 or 60,000 devices. In 4 of 7 drills, 2 to 24 devices fell to their default, most of them 18 s after the relays had got their feeders back.

**Cause,** from a log of every ticket and every command's counts. A bundled device that doesn't vote greets one relay every 20 s, and took any welcome for a success. Two turns in a row brought it nothing:

| Time | Its hello got |
|---|---|
| 0.7 s | A ticket for 60 s, which was counted |
| 20.7 s | One from the relay that was cut off, which no controller heard of |
| 40.7 s | One from the last 100 ms of a roll that the move ended. A roll is named only as far as all its feeders cover it, and those that left took no further copy. A hello just after the move gets none: the old relay has the new map, and the new relay the old one |
| 58.8 s | The hold no longer fitted the first ticket's life |

**What failed:** greeting both relays at the second turn (780092e8). That mends the hello just after a move, since one relay stays. But a move ends both relays' rolls at once, so 1 and 6 devices still fell in 2 of 3 drills.
It is kept: with tickets of 9 s there is time for hardly more than that one greeting.

**Fix:** a device whose ticket in use is half spent greets both relays every 3.2 s, until a command counts a newer one. So it no longer matters why a turn has failed.

**Cost:** it needs new firmware. A device whose turn has failed greets 10 s sooner. While controllers count no new tickets at all, devices greet six times as often.

**Tests:** `after_a_turn_whose_ticket_stays_uncounted_it_greets_both_relays_until_one_counts`, which reverts without the fix, and by name the case `split-reverts-devices`. Its three drills had no reversion. The deterministic simulation never showed it, since all of its devices vote.
