# Seeds, fuzzing and upgrades before 0.5

These ran on ca552d25 or just before it, on a machine that was crowded by [the outside check](audit.md#the-last-check-of-05).

## Fresh seeds

Of 50,000 seeds from 104000000 on, 31,000 were played. Five failed, and each of them has a blackout.

| Seed | Finding | Outcome |
|---|---|---|
| 104005237, 104006677 | Two copies were claimed while one disk had failed its reads for 2 s | Fixed. A gateway first looked at its disk half a second after it had got the time. It now looks at once |
| 104022742 | A short window without `stale` | [Open](bugs/stand-in-shows-short-window.md) |
| 104001927 | A rebooted device used a slot twice, after all clocks went back an hour in a total blackout | Not traced. It looks like [time-wrong-after-blackout](bugs/time-wrong-after-blackout.md) |
| 104017276 | The listed files add up to 1,278 readings where 1,200 exist, after a corrupt disk. All had two copies | Not traced. A salvaged file that is listed beside its replacement would explain it |

## Fuzzing

Each of the 13 targets ran for three minutes with debug assertions and no sanitizer, and none failed. `station` and `sheets` are new. `sheets` managed only 53,000 inputs and `history` 98,000, and the others 0.3 to 9 million.
The agent's readers of Modbus and MQTT, and the tunnel's framing, have no target.

## Upgrades

`audit/upgrade` took a cluster of 0.4 to 0.5 by the changelog's steps, with three sealed hours and an archive. Its 683,000 readings, windows, commands and orders were unchanged, also after a power cut with two lost disks.
The script had first to be mended: it flashed devices without their new spare keys.

`audit/roll` rolled ca552d25 onto d6c552e5, back and forward again, with 400,000 devices and a dispatch in force. It was safe, all 692 million readings were acked, and none of 561 orders was refused.
**It is no pass.** The gateways' load was 38%, not 70%, and the simulator was 62 ms late, so the run is void. Seven of 40 edges were late, and 3,881 devices fell to their default, from the last stop on. It needs idle cores.
An earlier run with 30,000 devices and one binary failed too, with two late edges, 7 reversions, and `stale` answers after the fleet had stopped, when two gateways were taken for deaf.
