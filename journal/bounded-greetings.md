# Bounding what devices send to relays

## The problem

Readings and commands were meant to have separate paths. But a device without acks greets its relays, and one whose hello goes unanswered blames its concentrator and greets past it.
So a fault of the telemetry became a flood on the relays' links, just as a site's loss made every member vote. That is how control collapsed [with 10 million devices](twenty-million.md).

`drills/narrow` shows it with 60,000 devices and three relays, whose links carry 15,000 datagrams a second each. All figures are single runs on 4 or 8 vCPUs of a shared EPYC (Zen 4), in builds without LTO.

| Drill | Build | Most datagrams offered in a second: in all, to one relay | Needless reversions | Slowest step, ms | Simulator's lag p99, ms |
|---|---|---|---|---|---|
| `acks-late` | Before | 299,000, 137,000 | 60,000 | Never | 5.7, void |
| | After | 29,000, 14,000 | 0 | 63 | 1.3 |
| `blackout` | Before | 250,000, 104,000 | 7,815 | 70 | 16, void |
| | After, without the [reserve](#what-failed) | 35,000, 14,000 | 0 | 66 | 2.0 |

Four further runs of `blackout` shared their cores with builds, and were void by far. Control returned unaided in all, and the later steps took 65 to 115 ms.
The two without the reserve had lags of 387 and 477 ms, and 28 and 1,578 reversions. The two with it had 354 and 826 ms, 5 and 1,356 reversions, and peaks of 41,000. [Valid runs](#the-blackout-on-an-idle-machine) came later.
Where the lag was traced, it began as commands returned: every device then greets in each window, and gets a notice too.

## The roofline

A region's members send 25,000 votes a second when all are awake, and any trouble wakes them. No link can be sized for less.
A hello has 58 bytes, so a concentrator's 2,000 devices can all greet in 100 datagrams. For 36 concentrators and a greeting each second, that is 3,600 more.
So the least that a link must bear is 28,600 in all, and the drills now offer 27,000 to 30,000 while their faults last.

## What was built

| Change | Where | What it gained by itself |
|---|---|---|
| A *served* device, which gets commands that count it, doesn't leave its concentrator for an unanswered hello | `device/src/greeter.rs` | In a prototype with late acks, the peak fell from 60,000 to 33,000 |
| It repeats such a hello only as urgently as it had need of it | The same | From 60,000 to 42,000 |
| Commands name a dead relay's clock for as long as the map gives it feeders | `controller/src/clocks.rs` | After a relay's loss, from 35,000 to 30,000. Direct devices' hellos fell from 4 a second to 1.2 |
| A relay that has been replaced stays `absent` | `controller/src/region.rs` | Not measured alone. Its partner's list may still count on it |
| A concentrator sends 104 datagrams of hellos a second, and up to 550 at once | `concentrator/src/hellos.rs` | The bound. It and the next two were measured only together, in `blackout` |
| It tells devices to wait, and leaves eight a second to try the direct way | The same, and `wire/src/notice.rs` | |
| Reminders take the way of their hellos | `device/src/device/reminders.rs` | They went direct: one datagram for every welcome after a blackout |

The prototype's figures are of unlimited links, with one switch on at a time.

`config check` adds the allowances up. It was too hopeful about small fleets before, since it counted datagrams by readings, and votes go by regions.

### Why scouts

A concentrator can't tell a blackout from the loss of its own uplink. In the first its devices must stay, and in the second they have a second in which to go direct. A device can't tell either.
So the concentrator withholds its notice from a few, and a device that is answered directly tells it so. If it has had no welcome itself, it then withholds all.

That costs about one window. With three uplinks of 2,000 devices cut at different moments, 1,011 devices fell to their default, against 1,004 before. Nearly all were behind the one cut that came at a bad moment.

| Other ways | Why not |
|---|---|
| A notice that says for how long to wait | The concentrator drops what is too much anyway, so its devices' pace doesn't matter to the relays. Only going direct does |
| No quick detour at all | In a prototype, a blackout's peak fell only from 277,000 to 92,000. And every concentrator's death would revert its devices |
| Dropping hellos beyond a count, with the usual wait of 4 ms | A datagram then holds 7 hellos of 20. Older firmware answers each dropped hello by going direct, so they wait 25 ms instead once the allowance is being used up |
| A window of unanswered hellos, as in TCP | It follows the relays' speed, and so gives no figure to size a link by |
| A notice for every hello | It is the simplest rule, but adds a frame to each greeting in calm |

Notices are not sealed, as a concentrator has no key. A false one can keep a device from going direct, which a false concentrator always could, by passing on welcomes and no commands.

## What failed

**Saying only once that a device is unheard** was the prototype's third rule. With the other two it took the peak from 33,000 to 29,000, and its known price was that a feeder which loses both gateways takes 40 s to find others.
I looked for ways around that price: asking only while no gateway answers a join, or a recall in the command. Then I found a second price. [The join of loads](join-by-seat.md) takes an unheard device for running only while its last hello is under 4 s old.
After that its seat counts as gone: its headroom is no longer seen to obey, so relief and the reserve are sized without it. That is by reading. With the rule in the steering's model all 166 tests still passed, so I have not shown the harm.
The rule also leaves the bound where it is, since the first round of hellos is as large as any later one. It was not built.

**Commands don't prove a concentrator.** The first rule took any device with commands for served. Two tests said otherwise:

- A relay that sheds a direct hello sends that device commands directly. If its concentrator then died, 376 of 500 devices had no acks for 35 s. So a device that has greeted directly is not served until its concentrator brings an answer.
- A concentrator fans commands out to a device whose seat a twin has taken, and drops its frames.

For the second I first let any device without acks repeat an unanswered hello at once, and go direct if both relays had missed ("Let a served device leave a concentrator that takes none of its frames, and tell devices to wait while relays shed hellos").
Behind concentrators that send no notices, that fed itself: in `relay/tests/overload.rs`, hellos rose from 7,400 a second to 56,000. The concentrator knows whom it bars, so now it says so.

**An allowance for one greeting each was too small for a boot.** A device that boots sends four hellos: two to flashed relays, and two to its own. In a deterministic test, feeders of 1,900 were no longer all served after 4 s: 298 and 492 of 9,600 devices were not.
Spare tries had emptied the allowance before the servers were up. So a reserve of 400 datagrams is spent only within 100 ms of a welcome. It more than triples what a link may get at once, and adds 4% to the rate.

**One allowance for all links** let [one broken device](bugs/one-device-takes-all-hellos.md) use it up.

## What is left

- **Firmware of 0.5** gains fuller datagrams and the dead relay's name. It ignores notices and sends its reminders direct, so **the bound doesn't hold for it.** It was not measured behind the new concentrator.
- A device without acks still greets every 3.2 s. For 4 million that is 1.25 million hellos a second, or by arithmetic two cores of the relays.
- If a concentrator's uplink fails in one direction only, commands go on, and its devices' readings take the [slower bypass](../docs/protocol.md#through-a-concentrator), after 8 s or more.
- The bound is for concentrators that run. The devices of one that has died are direct, and `config check` gives their figure apart.
- Without commands, a member that misses its own relay and hears the other votes through both. The bound allows for that only as far as for a site's loss.

## A command for each pair of relays

A command names each relay's clock and roll, in 28 bytes. With the 13 that fit, it has 413 bytes on the wire, and with two it has 277. For 4 million direct devices that is a third of the relays' bandwidth, and no processor time.

Teams of six relays already shared a stretch of feeders, but their pairs alternated. Giving each feeder a fixed pair by its place would have put a lost relay's load on two others, and moved feeders at each enrolment.
So the placement chooses pairs as before, and then deals them again so that equal ones are neighbours. Each pair keeps its load to within a feeder. That took the busiest of 402 relays to just over 1.2 times the mean, so a dealing is undone if it adds a sixteenth to its busiest relay, which leaves 1.14. The controller ends a range wherever the pair changes, unless that is too often.

The price is a signature and an entry in the log for each stretch. With 60 relays there are 30, and 50 after a site's loss, where 7 or fewer did. Only tests of the placement, the ranges and the deterministic simulation have run it, and no drill has measured the bytes.

## The blackout on an idle machine

With the reserve of hellos, `blackout` had only void runs, some with reversions. On 32 idle cores of a Zen 3 it passed three times of three: twice at a9d61909, and once with [fewer wakings](wakings-are-not-the-cost.md).
The simulator's lag was 1.1 ms, and the later steps took 61 to 66 ms. All relays together were offered at most 36,000 to 41,000 datagrams a second, and the busiest 15,000 to 17,000, for one second.
