# tunnel-drops-callers

Found by a tester of field conditions, in 0.5.1.

**Late readings.** 1,500 devices call a tunnel at once. Expected: no call is dropped. Got: about 9,000 dropped packets, and waits of up to 7.7 s, on two cores.

Cause: `tunnel/src/server.rs` kept the library's backlog of 128. The API's listener had been given 4,096 for the same reason, in code of its own.

**Fix:** both use `listen_tcp` of the runtime, with a backlog of 4,096. That is also Linux's default ceiling, `somaxconn`.

**Test:** the case `tunnel-drops-callers`. The finder's script raced the calls against the handshakes. The case stops the tunnel while they come, so it judges no speed, and allows no drop where the script allowed 30.
