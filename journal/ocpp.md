# OCPP chargers

## The problem

The brief names chargers, and they speak OCPP. A new user bridged one to MQTT. Without a frequency it was silent, and with a meter of 10 s it only reported. With one of 1 s it got 49 profiles in 40 s, all under the 6 A at which a car charges at all.

## Libraries

| Crate | Outcome |
|---|---|
| `rust-ocpp` 3.0, `ocpp_rs` 0.4 | Ruled out by their manifests. Both turn on serde_json's `arbitrary_precision`, and Cargo would do so for the whole binary. Under it, numbers in `#[serde(flatten)]` can't be read, and the API's `Region` has those |
| `rust-ocpp` 1.0 | It lacks that feature, but has no frames, and brings `regex`, `uuid` and `validator` |
| `ocpp-types` 0.3 | Made for firmware, with strings of fixed capacity. Not tried |
| `ocpp_rs` 0.3 | Taken for 0.6.0. It has the frames too. Its `serialize_message` goes through `f64`, which turns 6.1 A into 6.099999904632568, so we serialised the call ourselves. It refuses a whole message for one unknown field or unit: [hertz-hides-power](bugs/hertz-hides-power.md) |
| **None** | The agent reads about twenty fields from plain JSON. The cases hold every call against OCPP's schemas |

WebSockets are `tokio-tungstenite`. TLS is the API's own `ApiTls`.

A tester's chargers left the zone out of their dates, as real ones do, and `ocpp_rs` refused those messages. So `frame.rs` takes them for UTC. A wrong guess there is caught by the next rule.

## One rule for two clocks

Two things hang on the charger's wall clock. It ends a profile by that clock. And chargers keep `MeterValues` while offline and send them later, so only the date says whether one is new.

We could have learnt the clock's offset from the dates, and dated profiles by that. But a queue of old values looks just like a clock that is behind. So a value counts only if its date is within 2 s of the agent's own, which every heartbeat hands out. A charger without such values is not steered, so no profile is ever dated for a wrong clock. The price is that one which ignores the time gives no readings.

## The 2 s lease

| Option | Outcome |
|---|---|
| Profiles of 2 s, renewed each second | It would keep the lease to the letter. It is what the user's bridge did, and chargers may keep each profile in flash. Dates have whole seconds, and a car may take 5 s anyway |
| A limit without an end | The usual way, and it never fails safe |
| **30 s, renewed at 15, cleared when the lease ends** | Built: 4 profiles a minute, and at most 12. While the agent runs, the lease holds up to the charger. If the agent dies, a limit outlasts it by up to 32 s |

A clear waits at most 1 s for a slow answer, though OCPP wants one open call at a time.

## A limit that only lowers

0.6.0 sent a `TxDefaultProfile`, and took it that a limit can only lower. It can't: a profile replaces any of its purpose and level, and the highest level wins whatever its current. Our mocks had one profile, and cars that jumped, so they hid that.

| Option | Outcome |
|---|---|
| A default profile at a level that is free | OCPP 1.6 can't list profiles. The composite schedule doesn't show one that is shadowed or begins next week, and a clear by level finds one only by deleting it |
| A `ChargePointMaxProfile` | It combines with the others by the minimum, but may replace or overrule the one that guards the fuse, and limits other connectors |
| **A `TxProfile`, in a transaction that the agent has numbered** | Such profiles end with their transaction, so none can be left from before. The last digits of the number mark it, so a restarted agent needs no record. One in a thousand of another system's numbers looks the same |

It overrules every default profile, so it must stay under them. The composite schedule shows those, except for the seconds that the agent's own profile covers. The agent keeps what it knew of those, and if the seconds beyond have been lowered since to under its limit, it clears its profile and looks again.

A seeded test draws standing profiles, phases, delays, meters, clocks, reconnects and late answers (`crates/agent/src/ocpp/session/seeded.rs`). It plays 60 seeds, and 1,500 have passed. Each of four faults that we put in failed it by seed 16: no check of the amperes, no phases, a default profile, and a clear that always counts.

## Reserve that is true

- A charger offers nothing until a trial profile has shown in its schedule, and has gone again. The trial lies ahead, in seconds for which the schedule is known and higher. Otherwise one that refuses profiles would be reserve until the first event.
- Watts become amperes by the ratio that its own values show. A setting for the phases would be wrong for every other car.
- A gateway takes a slow meter for gone 4.3 s after its last reading, so a charger that meters every 7 s would have been in the reserve for only part of the time. A later hello already shows that a seat runs. So the agent greets every 2.6 s while the value is older than that and the charger answers (`Device::vouch`). No server changed.
- A carried value from before a new limit would show a met dispatch as missed, since the verdict allows for 2.6 s of lag. Carrying therefore ends then, and the verdict is "unconfirmed".

## Not done

TLS with only the `TLS_RSA` suites, which rustls lacks on purpose. A second connector of one charger, limits in watts, stopping a car, and OCPP 2.0.1. A region of a few chargers that all meter less often than every 3 s gets commands only now and then, since [commands rest on fresh readings](slow-regions.md).
