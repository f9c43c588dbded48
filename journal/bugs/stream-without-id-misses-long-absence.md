# stream-without-id-misses-long-absence

**Open. Found by** reading, with the fix of [reconnect-misses-revisions](reconnect-misses-revisions.md). The manual then listed it as a limit, where 0.6.0 had promised that a client which reconnects misses nothing.

**Shows:** a client was away for half an hour, and opened a live stream without `Last-Event-ID`. What the stream named in `revised` began 554 s after the client's last event. It should begin 10 minutes before.

**Cause:** that request is the same as a new client's, whatever the absence, so every aggregator must give both the same answer. Only naming all time is right for each absence.
A program that follows the manual of 0.6.0 reads what is named, and would then read months of windows at each start. So no fix keeps those programs working.

A client avoids it by sending the header, as browsers do.

**Test:** the case.
