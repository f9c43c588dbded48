# A new reader's walk

The manual had just been rewritten, and `ARCHITECTURE.md` names many functions. The question was whether a reader who knows nothing of the project can follow both, and whether they are true.
A model that had not seen the project read them against the code of 1d599c52. It built nothing, and ran only `--help`.

## What was followed

- The README, and then one reading (device, ack, window, export) and one command (vote, setpoint) through `ARCHITECTURE.md`.
  Most steps were read in the named function. Sealing, closing, counting, the reader, the lease's holder, the estimator, the steering and the relay's dispatch were checked only by their signatures, comments and constants.
- Every page of the manual. Its commands and options were compared with `--help`, and its timeouts and limits with a list of the product's numeric constants.
- A script looked for every link and anchor, and searched the code for every name in backticks outside the protocol's page. No link was broken. The runbook has exactly the alerts of `deploy/alerts.yml`.

## What was untrue or missing

| Where | It said | The code |
|---|---|---|
| Architecture | Each beat of 50 ms queues commits | Only every second beat does, and publishes |
| | `work` takes one commit, and belongs to step 4 | It sends acks first, and commits several feeders at once |
| | Retries go through `take_unusual` | Only single ones do. Batches go through `open_batch` |
| | Nothing of how often acks come | A device on a good link gets one for every second commit |
| | Both relays send each command | They may skip a repeat for a direct device |
| | The reading's way ended at `final` | The export was missing. It has two steps now |
| | The command's way ended at `Orders::apply` | That only stores the order. Firmware asks `Device::order` for it |
| Nodes | `node remove` waits until the node has no work | It fails after 120 s, and leaves the node draining |
| Export | A viewer gets commands without activations | Only those of dispatches and products are withheld |
| Drills | `worst-day.toml` has every fault at once | It has a storm, a heatwave and a paused controller |

## What was unclear

- The protocol's rule for retries turns on "if you sample", which no page defined. The definition is now that of `retries.rs`. The Python device has no such branch.
  The page also has two different `turn`s, and now says so.
- The README's figures use *loop*, *step*, *calm*, *storm* and *heatwave*, which no glossary had. Nor did it have *meter*, *quorum*, *setpoint*, *frame*, *bundle*, or *roll* as a rolling restart. It has them now.
- "Command" meant a subcommand in three places, one of them in the threat model. "The units" meant systemd's, on the page about unit tests.
- About a dozen sentences could be understood only with the code, such as "a failed meter would draw on" and "has been as fit". They were rewritten.

Some words still have several meanings: *mark*, *roll*, *lane*, *load*, *reserve*, *history* and *order*. Each page is clear by itself, and renaming them would reach into the code and the API.

## Wrong guesses

- A period is kept for at least 15 minutes after its end, and is sealed up to 18 minutes after it. That looked like a way to delete a period before it is `final`. But `spread` in `coordinator/src/catalogue/mod.rs` shortens the sealing under a short retention.
- The test vectors' `turn`, the window plus 1257, doesn't give the row about resending. That row uses the retries' `turn`, the window plus 1251, and is right.

## What was not checked

No example was run, and no measured figure repeated. Rules that no constant states were mostly taken on trust: those of restores, key rotation, the judge and the steering, and the protocol's byte offsets.
The crates' own READMEs were not read. A constant that matches the manual doesn't show that the code uses it as the manual says.
