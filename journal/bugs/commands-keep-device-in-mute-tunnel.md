# commands-keep-device-in-mute-tunnel

**Found by** an outside test of 0.6.0.

**Shown.** A tunnel could no longer send to the relays, and still got their commands. Beside a working tunnel, a battery was without its order for 101 s of 110.

**Cause.** Any command was taken for proof of the way. Commands come unasked for 100 s, while every hello is lost and the ticket ends.

**Fix.** A command is proof only while the device holds an order. Once its ticket has ended, the lane calls the next tunnel 5 s later.
Giving the way up as soon as hellos to both relays go unanswered would be quicker. But relays that shed hellos would then cost every device the commands that it still obeys.

**Test.** The case of this name.

**Cost.** None.
