# Changed test: streams in the audit log

The control room's day streams setpoints through a stop and a resume, and demanded one entry for them in the audit log. That was [the bug](../bugs/audit-omits-stream-after-stop.md):
the manual promises the first setpoint after any other order. It now demands exactly one before the stop, exactly one after the resume, and at most one between them.

The API's test of orders also expects the audit log to mark [its forced limit](limit-in-an-event.md) as forced.

A model that wrote neither read both changes, and found them as strict as before.
