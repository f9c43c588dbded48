# Attachment without events

## The problem

A command was dated on its relays' clocks, and a device learnt a relay's clock only by its own round trip. So one relay's restart made millions greet.
Turns, scouts, six tables of pauses, dead clocks that lost their names one at a time, and gossip among controllers spread that storm and made the spreading
safe ([greetings.md](greetings.md)). They still left 69,112 of 800,000 devices without a command when all controllers restarted after a relay's death, and
17% for good when two relays of three died, because a device knew only two flashed relays.

## Whose clock

| Option | Outcome |
|---|---|
| Relays' clocks, and an applied command teaches the others | The review's proposal. Dead clocks must still be named for a while, and a controller that has just started doesn't know them. That is the very failure above |
| One virtual clock that all servers bound | Not built. An upper bound on it needs word from everyone who may have advanced it, which a partition denies |
| Coordinators' clocks only, handed out in welcomes | Not built. A rolling restart of the coordinators would lose all three within one routine greeting |
| **Coordinators' clocks, taught by commands, beside the two relays'** (19ef137) | Whoever may sign hears a majority of coordinators, and the last command named a majority. The two overlap, so no dead clock is ever named, and nobody remembers one |

The relays' clocks start the chain after a boot, tighten it every 20 s, and outlast a restart of all coordinators. The lease's replies already carried the
coordinators' clocks, so the controller asks for nothing new. A bound is one number: the reading less the device's own time, sped up by the greatest drift.
Five bounds take 80 bytes, where two took 64.

A taught bound is looser by one round trip between servers. That doesn't add up, since the tighter of two bounds is kept and the relays' are never taught.

## Who subscribes a concentrator

| Option | Outcome |
|---|---|
| The concentrator, with an address token | The review's proposal. Two new frames, a token's lifetime and rotation, and a concentrator that follows the map. Not built |
| It replays a device's last hello to a restarted relay | Works by accident, since that relay has no counters. Useless for a spare relay. Not built |
| **Its devices' routine greetings, in ten groups 2 s apart, and a loan of the partner's list whenever a relay gains a feeder** | No new frame, and the concentrator got simpler. The loan covers the first seconds, except through a NAT that has not seen the new relay |

The groups go by sampling phase, so the hellos of one group still fill datagrams.

## One rule for pauses

A device greets when `(window + offset) mod period` is 0, and only the period changes: 100 when all is well, 16 when something is amiss that costs no command, and
otherwise half of the time for which it has waited. What makes this enough is that most devices have no cause to greet at all. A bundled device that doesn't vote
needs neither of its relays, only its concentrator. Silence of commands while acks flow is therefore no cause for it. Voters and direct devices are few, and may be eager.

After a blackout of all servers every device does need a new clock. It gets its cue from the first command that it can't date, so it may back off until then.

## Wrong turns

- I first had a voter switch to its other relay while commands lacked its own relay's clock. After a restart that sends *all* votes to the other relay, and if that one dies next,
  the controller is blind and can send no command to switch them back. Votes now always go by parity.
- I first made a missing relay an urgent cause. On the loss of a site that is 40,000 voters greeting at once, while the lease is changing hands. The loan and the
  coordinators' clocks make it harmless to wait 3 s.
- Direct devices got renewals from their two relays by turns, which needed a guess at who was in trouble. Both relays now send everything. It costs a direct device 3 datagrams a second more.
- The first drill showed 7,385 needless reversions. They were devices overruling a stale order, which the recorder took for devices without one.

## Old firmware

Hellos and welcomes keep their layout, so version 1 still gets its seat and the time, and goes on reporting. The rank took the byte that the turns had. A command now has an odd length, which
no counts of version 1 fit, so it keeps its safe default. The relays count it by the version in its hellos. No code knows more of it than that.

## A device's own check

A command carries the frequency nearest to 50 Hz for which the law gives its response, and not the estimate. With the estimate, a meter at 49.7 Hz would contradict a command for 49.5, though the law asks the same of both.

The margin is 50 mHz. The judge allows 100, and a meter in steps of 100 mHz uses the other half. A sample from before the command can't start an overruling, since it may be older than the event. It can
keep one up: otherwise each renewal would give an island's devices another 200 ms in the wrong direction.

The price: a meter that averages or holds its value drops a correct response until it has caught up, for one sample or as long as it holds.
