# Joining a feeder's two sources by seat

## The problem

A gateway hears a feeder's readings, and its relays hear the hellos. Either can miss a device that the other hears. The controller got a sum from each, and guessed by their numbers which devices they shared.
Of 200 seeded feeders with several kinds of outage, 7 stayed overloaded and 30 were held too low. Each earlier fix had added a guess. [joined-steering.md](joined-steering.md) has the controller's side.

## Where to join

| Place | Verdict |
|---|---|
| The controller | It would get a list of seats in place of sums, and so do work for each device in one place |
| The relays | They would need every reading, and their inbound links are already the wall |
| **The owner gateway** | It has a row for each seat. It takes one hello from each relay for about 100 readings, and controllers still get only sums |

The rule for one seat is `Joined::place`. It is pure, and the controller's seeded model calls it too.

A device beyond its feeder's rating is in a sum of its own, which only marks the feeder. At first that had only hellos. A tester then restarted gateways while the relays were down, and a park at 153% of its limit had no mark.
A curtailed park also counted twice, with its reading and its hello. The sum now has the larger of the two, less what another sum has of the seat.

## Reading the registers

| Option | Verdict |
|---|---|
| Read one relay | Half the traffic. But when it dies, every gateway reads the other's whole register, just as that relay is busiest. Hellos to the other relay are 100 ms later |
| Read both, and have each leave out what it copied from the other | The same traffic. But a hello that a dying relay gave only to its partner is lost to the gateway, unless that reads the whole register again |
| **Read both in full, and merge by the hello's number** | Twice the words, and a relay's death costs nothing |

These were reasoned, and only the last was built. Relays are asked on the beats between two loads, and their answers wake no gateway. A relay that hasn't answered is asked only every 0.3 s.

A load is **whole** if a relay that lacks nothing was read to its end in the last 2 s, and the gateway hears every ticket or has owned the feeder for 1.7 s.
A relay that has restarted beside a dead partner never gets the partner's register. It counts as enough once the partner has been silent for 2 s, since the census then has no more either.

## The cost

Nanoseconds for each seat and load, on a Xeon, with the `cases` profile and 20,000 seats. Each is the best of 300 on a crowded machine, so they show only proportions. Nothing was added for each reading.

| Seats | First build | With inlining | With a mask of wanted kinds |
|---|---|---|---|
| The readings alone, without any join | 29 | 2.1 | 1.9 |
| All usual | | 2.1 | 2.5 |
| 2% unheard | 30 | 3.5 | 4.7 |
| All heard, and all lack acks | 91 | 46 | 2.5 |
| All unheard, and not yet dormant | 93 | 48 | 25 |

Taking a hello costs about 60 ns, and saving a seat's baseline 5 ns in every 5 s. The copy takes 37 bytes for each seat.
In calm that is about 15 ns a second for each device, beside about 1,500 for its five readings.

- The vectorised pass over the readings writes a byte for each seat, and the register keeps a byte that says at which of those the seat needs a look of its own.
- **A wrong guess:** at first any hello that lacked acks needed a look. In a storm that is every seat. Such a hello matters only once the reading is 0.6 s old, which is now a bit of the seat's kind.
- The 29 ns were no fault of the join. Two calls of `map` on arrays had kept the loop from being vectorised without link-time optimisation, in 0.5.1 too.
- **Left:** an unheard seat costs ten times a heard one until it is dormant, 6.5 s later. Vectorising the rule would mean writing it twice.

No release build was timed, and no gateway under a full load.

## What stayed

Relays now remember lapsed seats, so it looked as if the gateways' own memory of silent devices could go.

| Part | Verdict |
|---|---|
| `Load::silent`, its vectorised sum, and the gateway's wait for slow meters | Deleted. The join has them |
| `dormant.rs` | Kept, and more needed, since an unheard seat costs more now. It starts at a quarter of the seats instead of half |
| Telling the copy each report | Kept. Delivered power needs reports at once after a move, and a hello is no report |
| Telling the copy the silent seats, and searching the log | Kept. A relay's word may be 40 s older than the last reading, and is gone once both relays have restarted. It is also how the copy's disk learns of a device that only relays had heard |

## Power cuts

See [power-cut-forgets-offline-demand](bugs/power-cut-forgets-offline-demand.md).

## Upgrading from 0.5.1

Joined loads are new kinds of message. Aggregators and controllers are upgraded before gateways, and take both kinds. A controller of 0.5.1 drops joined loads, and caps its pushes by the census, as it does whenever loads are missing.
A gateway beside relays of 0.5.1 gets no answer, so none of its loads is whole.

## A trap

Comparing a seat's stated and believed reading in the vectorised pass made the compiler halve its vectors. Comparing the stated power with the rating doesn't, and picks out the same seats and a few more.
