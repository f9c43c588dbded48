# worst-day-collapses

**Open.** One attempt failed.

**Showed:** `drills/worst-day.toml` passed at 45c95cc. At 516b27e, on the same machine, it ends void with 2.6 million reversions, and the relays' load
still rises 20 s after the last fault.

**Guess:** a device that lacks acks sends some hellos past its concentrator. Each that is answered makes it a listener of its own, so a relay must send
every command a thousand times as often, which keeps the overload up.

**Tried:** a relay took only 10,000 such hellos at once, and 500 a second after that, while a concentrator of the feeder was heard. Three alternating runs
each on 32 idle cores, of `worst-day` with 2.4 million devices and a pause of all relays and gateways for 4 s:

| | Simulator's lag, p99 | Unacked, millions | Needless reversions, thousands |
|---|---|---|---|
| Without | 1,152 to 1,229 ms | 235 to 254 | 169 to 629 |
| With | 1,120 to 1,242 ms | 235 to 273 | 63 to 1,945 |

Neither recovered, so the change was not kept. In all six runs devices reverted before the pause began. With the full fleet, neither build became steady on that machine: the simulator
got 15 to 19 cores, and was 23 ms late before any fault.

**Not known:** whether the product or the simulator keeps the overload up. The simulator is over a second late throughout, and a device ignores a welcome that
takes that long, so these runs can't tell. The next step is a fleet small enough for the simulator to stay on time, with the relays confined to one core.
