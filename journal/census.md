# The census

## The problem

Whoever heard a command obeyed it, and the controller guessed who that was from rosters, votes and loads. With no fault at all, 40 of 60 batteries that were switched on during a dispatch took
a feeder to about 260% of its limit (`starting-devices-overload-feeder`). Each guess had a patch, and the patches cut dispatches for devices that were off.

Relays know who can obey, since a device needs a welcome. But a feeder has two relays, a device greets them by turns, and either may die. The controller needs an upper bound on the union of
two sets, close enough not to curtail, without work for each device. An overcount is no harmless margin: on a feeder at its limit, counting twice halves what it gives.

## Options

Only the last was built. The others fell on paper, each to the case beside it.

| Option | Fails when |
|---|---|
| The sum of both relays' sets | Always: nearly every device is in both |
| The larger of the two | It is no upper bound. A relay that has just started knows some devices that the other doesn't |
| Each device counts at the relay of its seat's parity | That relay is mute or new. Half of the fleet can't push, though it gets every command |
| A hello says that the device is counted through the other relay | The flag must name a start of that relay, and the controller must keep a dead relay's last sums and hand them to its successors. A rolling restart replaces both relays and all controllers within the 20 s between two hellos. A device that told the relays different headrooms counts twice. All of it would be rules in firmware |
| A device stays counted once a command has counted it | Both relays restart within a command's hold. Devices push on, and nobody has their claims |
| A command counts each relay's *clock* up to a reading | A clock spans feeders. One that a relay has lost holds back all its others, and nothing shows that a feeder's claims died with its relays |
| **The two relays copy one register, and commands count rolls of tickets** | |

A roll has a fixed set of feeders and says how many. That one number lets the controller see that it lacks a feeder's claims, without knowing anything of placement or of who died. A roll
that has ended and a dead relay's are then the same thing, and need no code of their own.

Firmware got the fewest rules this way: it never knows which relay counts it.

## Wrong guesses

- **"A return that lacks tickets is behind, so add the other."** A dead relay's last return always has a few tickets that its partner never got, so the feeder would have counted twice for a minute.
  Only relays that are heard can put another behind.
- **Measuring that lag in time since the roll began.** A relay that resumes after a pause is seconds behind for one round, and the reserve would have halved for it. The controller now asks only for what
  a roll had reached one to two seconds ago.
- **Setting the claim of a device that holds a stop to zero in the relay.** Its ticket would still have let it push once the stop was lifted. Only a device can lower its claim.
- **A majority of hellos that say "unanswered" means a mute relay.** After any restart most do, and one device with a bad path greets many times more often than the rest. So seats are counted, and only
  those that have said it for 5 s and still do.
- **Returns can go by TCP, since they are large.** That gave control a dependence which it had never had: a holder behind a firewall or a wrong MTU would have kept its lease while every ticket ran out.
  A feeder's return stands alone, so they are cut into datagrams.
- **Of too many rolls, drop the oldest.** Draining a relay takes some 20 maps in a few seconds, and each begins a roll on two relays. The oldest rolls are then those that nearly every device depends on.
- **That is enough.** With 12,000 devices on real processes, a drain still sent 2.2% of a region to its default, since all its brief rolls were alike. Once placement moved a region's feeders in one map, no
  window lacked a device, through a pause, two kills and the drain (one run each).
- **A silent relay's return is never needed.** When one relay stopped 100 ms after the other had restarted, 1,578 of 8,000 devices reverted. It is now added if the other lacks one of its rolls altogether.
- **A moved device's old claim can just run out.** Two limited feeders that exchanged 10 running devices each counted 30 for 20, and a dispatch of 26 kW fell to 17.6 for 5.4 s. The relay that tells a device of
  its new seat now ends the old claim.

## A count that went back

Deterministic seed 60000552 delayed one relay by 544 ms, and a device reverted 0.7 s after the delay had *ended*. The first guess was that a ticket of 9 s leaves too little slack. A trace showed tickets of 60 s,
and a roll counted up to 600, then 554. Returns that were still on the slow way had overwritten newer ones. The device was greeting in every window, had taken ticket 600 into use, and had none older left.

Overtaking was one of two ways back. The controller named all that its chosen return covered, and a relay always has some tickets of its own that the other has not yet copied. So every change from one
return to the other, as after any death, took back up to 100 ms of tickets. That passed unseen, since a device at rest has three older ones. The tests' devices kept every ticket, which is the worst case for
the invariant and the best for reverting.

| Option | |
|---|---|
| Devices keep more tickets, or the one before that in use | Another rule in firmware, and any number is too few for some delay |
| Keep a silent relay's return while it has a ticket that was named | Every death would count a feeder twice for a minute |
| **Number the returns, name a ticket once both relays have it, and keep a return only for what was named** | Built. A relay's own tickets wait one round more, as the other's always did |

The new test greets often, strikes one relay in eight ways over 240 seeds, and demands that no count falls. It also found that a relay which resumed after a pause made feeders count twice for up to 260 ms:
its last tickets were held to be overdue at its partner, first because the marks took in silent returns, then because they were kept for a roll, whose other feeders have another partner.

After both relays had restarted, a feeder of 60 devices whose claims fit its limit once but not twice gave less for 60 s. Dropping the lost return once the new registers have as many seats failed:
a roll spans feeders, so dropping one feeder's return stopped the stragglers of all others, and a whole region never has all its seats back. It now goes after half of a ticket's life.

## The life of a ticket

Silence proves nothing, so a device that is off keeps its room until its ticket ends. A life of 9 s everywhere would be 1.3 million hellos a second for 4 million devices, against 200,000 at 60 s.
Room matters only where a limit can bind, so only those feeders get short tickets, within 2,000 hellos a second for each relay. A large fleet in which every feeder is tight has 60 s.

## Checks and costs

`crates/relay/tests/census.rs` holds the invariant at every 20 ms of 60 seeded runs, with up to 60% of messages lost, delays of up to 1.3 s, and relays, maps and controllers changed at random. Through single
failures it demands the exact sum at every step.

By arithmetic, a relay keeps 80 bytes for each seat, each hello crosses once to the other relay as about 30 bytes, and a feeder's return is about 60 bytes, ten times a second to three controllers.
A new device pushes up to 550 ms after its welcome.

With 12,000 devices, a debug build and four cores for everything, `steady.toml` had a loop p99 of 59.7 ms and `pause.toml` of 60.5 ms, with a takeover of 209 ms (one run each). A relay took 0.14 cores
and a controller 0.10, all their other work included. Runs with 20,000 were void, since the simulator fell behind. The census's own cost at scale is still not measured.

## Loads

Gateways tallied only readings under 400 ms old, so a link of 430 ms left a feeder at 200% with every reading acked. I first proposed to tally by sample time for 4 s and send each span again as it grew. The
controller would then have had to judge which span was whole, which is the guess that `halves.rs` already made. Keeping each seat's newest reading needs no such judgement, counts a device once whatever its link
does, and knows what a silent device last drew. It costs 16 more bytes a seat, and a pass over the seats ten times a second.
