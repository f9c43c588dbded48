# dialogs-differ-from-cluster

**Fixed.** Found by a tester of the console, in 0.5.1. [Previews](../previews.md) has the design.

| Showed | Now |
|---|---|
| End, or a dispatch, over one sender's stream ended another's newer one | 412 |
| A schedule's dialog aborted a newer test, and a setpoint's suspended a newer schedule | 412 |
| A disarming or a setpoint was said to suspend a test, and ended it | "Ends the test" |
| Setpoints of 0.01, -0.02 and 12.55% were "Done", as 0, 0 and 12.6 | The form refuses what is finer than the cluster keeps. The API rounds, and says so |
| A dispatch over a running stream was "Done", and lasted until the next setpoint | A warning, in the dialog and in the reply |
| A sale 53 hours ahead was "Nothing is committed", and Clear didn't name it | The panel and the dialog name it |
| A dispatch in a disarmed region was "suspended", and then refused | The dialog has the refusal, and can't be confirmed |
| `1.000` was read as 1 | Refused like `1,000`. So is `1.125`, which must be written `1.1250` |
| A double click with a file gave two orders | One. Both clicks came while the file was read, and both then waited for the one dialog |

**Tests:** `dialogs.test.js` has each row, in Chromium. `confirmations.rs` has the coordinators' rule, and the case `preview-outlasts-restore` a restore.
