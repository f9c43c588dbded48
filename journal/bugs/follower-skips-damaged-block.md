# follower-skips-damaged-block

**Found by** an outside test of 0.6.0.

**Showed:** A follower read hours whose 200 ms windows retention had deleted, over 8 Mbit/s and 100 ms. One bit of one copy of a sealed file was flipped. 9 of 10 followers delivered 1,785,000 of 1,800,000 readings, passed `whole_until` and named no gap. On loopback none of 5 did.

**Cause:** After the first error a gateway leaves a damaged block out. Without 200 ms windows the follower only compared the holders before and after its read, and the repair was over by then.

**Fix:** The follower counts such spans against their minute, with the `Count` that `export readings` uses, and reads them again if they fall short. Where no minute can count them, it delivers what there is and names the gap `unchecked`. It used to call that time whole.

**Cost:** One more request for each stretch without 200 ms windows, and the audit's steps end on whole minutes, so that no minute is fetched twice. A sound feeder beside a loss gets an `unchecked` gap if no aggregator ever counts its time.

**Not built:** the gateway's stamp in each page. It would show this one fault, at the price of a new format for pages. A count shows any.

**Test:** the case `follower-skips-damaged-block`.
