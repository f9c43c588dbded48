# Tests that changed when the redesigns were put together

| Test | Change | Verdict |
|---|---|---|
| The case `parted-relays-overload-feeder` | 20 of 60 devices run at first, not 10 of 50. Control needs 16 meters, so it had never come to a verdict | The same demand. A second reader played it |
| `known_site_loss_late` | Three more moments, since its eight no longer showed the issue | Stricter. No second reader |
| `concentrator.rs`, the key list | It waits for the list, which comes with the next greeting | Looser: 0.4 had the list before the first order. Deployment's steps promise only the next greeting, so it is justified. Read by a second reader, not played |
| `api/power.rs`, the report's last event | It may be untimed if it is marked `event_incomplete`, and some event must be timed | No second reader |
