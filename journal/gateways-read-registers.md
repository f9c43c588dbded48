# Gateways read the relays' registers

To join a feeder's readings with its claims by seat, one node needs both. The relays' inbound links are the wall, so the claims go to the gateway: about one entry of 35 bytes for every 100 readings, by arithmetic.

| Question | Chosen | Instead of |
|---|---|---|
| Who starts | The gateway asks, from its place in the register's log | Relays push. They would need a queue for each gateway, and a slow one would fill it |
| Many gateways restart | One waiting request each, answered in turn, within 400,000 places a second and 4,096 at once | A budget for each gateway, which grows with their number. Votes wait while an answer is made |
| One feeder needs a whole copy | The feeders with the least to read go first | Their own order, in which it would hold up the others' news |
| Two relays have each hello | The gateway names the other's register, whose hellos are left out | Reading one relay. Its death would cause a whole copy from the other, just when that has twice the work |
| The hello's age | New kinds of message, which relays use among themselves too | A field in `Entry`, which a relay of 0.5.1 couldn't read. The old kinds stay for such a partner, and for the ways round a broken stream |

## Lapsed seats

A register keeps a hello for ten minutes, and a relay that starts copies those too, with their ages. So a site that has gone offline is forgotten only if both relays and the gateway lose their memory.

The log is trimmed from its start, so one silent seat would have held it for ten minutes. That is 30 entries for each seat, or 200 where tickets are short. Such a seat is now logged anew once the log has 8 for each, and readers get it once more.

A whole copy by the old kinds has no lapsed seats and no ages. Its hellos count as 10 s old, so that no gateway takes them for signs of life.

**Not measured:** the relay's CPU under load. The tests in `crates/relay/tests/census/readers.rs` count entries, not time.
