# Changed tests: previews, signing in, and a lost reply

A dialog now shows [the cluster's preview](../previews.md), which arrives a moment after the dialog opens. So every test that reads a dialog, or acts behind an open one, first waits for the preview.

| Test | Before | After | Why |
|---|---|---|---|
| The case `lost-reply-refuses-next-order` | Expected to fail: it demanded that the second of two setpoints with one date acts | Must pass: in both worlds the second gets 412 and moves nothing, and with 1 added the newer is in force | [No rule is right in both](../bugs/lost-reply-refuses-next-order.md). The old demand reverses the power in the other world |
| "a resume that hangs at a paused aggregator…", and "nor does it when it goes on…" | The dialog opened during the pause | It opens before the pause. The confirmation, the stop and the demands are the same | Their routes would catch the preview instead of the resume |
| "an arming that is held on its way…" | 412 with the words of `If-Match` | 412 with the words of a refusal by date | The page sends `If-Unchanged`, and the date is judged first |
| "an order shows with its value…" | 900 MW was refused after its confirmation. `+0.010 MW` | Its dialog has the refusal. An outdated dialog raises the alarm that is then dismissed. `+0.01 MW` | A refused order can't be confirmed. The cluster writes the value |
| "a refused schedule has its bad lines named" | In the alarm. The dialog said that the rest stays sold | In the dialog | The same. A dialog now names each sale that ends |
| "dialogs name a schedule beside other orders…" | A mocked status | Real orders, with the same clamp, "at most" and schedule demanded | The page no longer words a status |
| "a setpoint's dialogs name the dispatch…", and "a suspended setpoint is shown…" | The page's words | The cluster's words, for the same orders and values | |
| "going back after a move…" | One tab moved, signed out and went back | Two tests in `sign-in.test.js`: a move leaves no token in either tab, and Back after a sign-out at another address shows the form | A move now opens a tab |
| "a number is read as it was meant" | `1.125` was taken | It is refused, and `1.1250` is taken | It can mean 1125 |
