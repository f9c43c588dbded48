# commands-keep-dead-port

**Found by** an outside test of 0.6.0.

**Shown.** A router kept a dead public address for flows in use, though what was sent to it still arrived. A battery under a dispatch was unsteered for 105 s.

**Cause.** Any command was taken for proof of the way. Commands come unasked for 100 s, while every hello is lost and the ticket ends.

**Fix.** A command is proof only while the device holds an order. Once its ticket has ended, the lane takes a new port 10 s later.
Giving the way up as soon as hellos to both relays go unanswered would be quicker. But relays that shed hellos would then cost every device the commands that it still obeys.

**Test.** The case of this name.

**Cost.** A concentrator still takes any command for proof, since it can't tell whom those count. That was not played.
