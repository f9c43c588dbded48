# refused-enrolment-acts

**Fixed. Found by** the [stories](../stories.md), in seeds 785 and 1392.

**Showed:** an enrolment was refused because gateways were unheard, and took effect 0.5 s later. The operator's register then differed from the roster.

**Cause:** such an enrolment leaves the queue [with no outcome](enrolment-409-while-pair-away.md), so that the client can try again under its `Idempotency-Key`. But an aggregator also repeats the request, each second while it waits.
A copy that entered the log just behind the refusal looked like the client's next try. The stories' operator repeats every 200 ms, which makes that likelier, but an aggregator does the same, so the product was at fault.
On real processes it did not show in 5 tries: the fifth repetition comes about 0.1 s before the refusal, so it takes a delay of that size.

**Fix:** an aggregator draws a number for each call of a client, the *attempt*, and all copies carry it. From format 6 on, the log remembers the attempts that it has put off, and queues none of them again.
A refusal names its attempt and answers only that one, since another call with the same key may still act. A client's next call has a new number, and is tried anew. The number travels in `Precondition::held`, which enrolments didn't use, since messages are stored by position.

| Weighed | Why not |
|---|---|
| Remember the refusal as the id's outcome | A client that retries on 503 would be refused for good again |
| Ignore the id for 5 s after the refusal | One more timer, and a client's prompt retry would be refused without a look at the gateways |
| Tell copies by `seen` or `given` | The refusal changes no map version, and a client keeps its `Given-At` in each retry |
| Only mend the stories' operator, since the API says that an order may take effect after any 503 | This 503 names a cause and says to try again. An operator reads it as "nothing was changed" |

**Left:** until the log has format 6, the old rule holds. Refusals that one coordinator gives without the log, such as while the roster is being recovered, are not remembered.
A copy that is held up on its way to another coordinator could still act within its 5 s, if the recovery ends just then. That is read, and not seen.

**Tests:** `a_copy_that_crosses_the_refusal_of_an_enrolment_does_not_act`, `a_call_is_not_told_the_refusal_of_another_with_its_id`, and the two seeds. Seed 785 had stopped showing the bug before the fix, since other changes had shifted its timing.
