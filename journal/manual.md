# A shorter manual, in plainer words

## The problem

The manual had grown to 59,574 words, from 52,851 in 0.5.1. A review by reading quoted sentences that nobody could understand without the code, such as "A few can't give what is sold, so none counts for longer than two to four times what the sold power lasts".
The cause of both was the same: each fix had added its rule to a page, in as few words as possible.

## The options

| Option | Result |
|---|---|
| Make the sentences shorter | Not tried. It is how the riddles came about |
| Move pages to the crates' READMEs | Not done. The reader would have as much to read |
| Rewrite the users' pages in plain words | Done. By itself it saved nothing: the protocol grew by 56 words, the runbook by 19 and `nodes.md` by 19 |
| Cut what `--help`, `/openapi.json` or a scenario's own comment says | Done. About 800 words |
| Have the internals pages give the invariants and the normal case, and leave thresholds and rare cases to the code | Done. Eight pages went from 13,564 words to about 7,700 |
| State each limit once | Done. `known-issues.md` lost 660 words, most of them repeated from other pages |

The wrong guess was that plain words and fewer words go together. Nearly all of the saving came from pages that retold constants, each of which has a comment in the code.

## Details that left the internals pages

These held in 0.6, and a search found no one place in the code or the journal that states them.

**Control**

- Only the lease holder works out a region's reserve, from the bounds that it signs. It rests on the census, so a planned restart doesn't lower it.
- For a droop, `boost` leaves out the part of devices that are not seen to run.
- A controller that hears votes outdoes one that has only slow meters' readings.
- For the relays' first 2 s after a blackout, a push is sized for the headroom of all enrolled devices, since they may hold an older command.
- A default limit that falls with moved or revoked devices caps a push at once, and calls for relief only once they have left.
- Devices that are heard but get no commands lose their part of a dispatch by a limit that rules out 0, under which they must greet before they push again. It is left out if they are under 4% of their feeder.
- A relay answers gateways' requests for its registers in turn, with at most 4,096 seats at once and 400,000 a second.

**Readings**

- If a feeder's new owner gets another copy during a swap, it forwards the old owner's commits, so that no window waits for that copy to fetch them.
- Until a former owner has handed over, it may have either reading for a slot of its time, so the new owner refuses neither.
- A refusal as `not_enrolled` needs the coordinators' word for the reading's window, since the device may have been reinstated. Without it the reading gets no verdict.
- One of the two sealers decodes its file and checks the fingerprint before either log is trimmed.
- If an absent holder returns after a repair, one of the three copies is deleted, once the other two have been read whole.
- An aggregator that has missed some time has it counted from files and logs as soon as it has passed the horizon, without waiting for the closing.
- The API asks each gateway whether it has restarted before it answers, so no claim of two copies is older than the request.
- While cluster time is tentative, a tenure or loss that ends reaches beyond every reading, and gets its end when the time is sure.

**Removing a node**

| Role | A drain | It can be removed when |
|---|---|---|
| relay | Replaces it for each feeder | It serves no feeder |
| controller | Lets its leases run out, and commands until they do | It holds no lease |
| coordinator | Ends its vote, for leases and then in Raft | It no longer votes |
| aggregator | Hands its regions on, with their history | The new owners have saved all its files |
