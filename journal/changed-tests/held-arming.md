# Changed test: a held arming

The console's test "an arming that is held on its way doesn't undo a later disarming" demanded 412, a region that stays disarmed, and an alarm with the words of a refusal by date.
The console [now sends `If-Match`](../bugs/open-dialog-acts-on-newer-order.md), which is judged first. The test demands the same, with that refusal's words.
