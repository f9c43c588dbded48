# Checks that were tightened again

Each of these had come to excuse more than its fault can cause.

| Check | Excused | Now |
|---|---|---|
| `audit/cases`, replays | Any timeout, and a wrong run after a stall | Only a failed set-up is played again |
| `audit/cases`, known issues | A timeout "did not show" | It fails |
| `dark-late-half`, `dark-waiters-back` | Any size, and an unsafe drill | They must be safe. Time may leap by 5 and 8 s, where two runs of each gave 3.4 and 6.8 |
| `stale-outlasts-fault` | A mark for over 20 s | 3 s, from when the cluster is well |
| The outside check's `summaries` | One mismatch in 500, at any time | One in 1,000, around a gateway's fault. That showed [a bug](../bugs/new-owner-sends-unmatched-summary.md) |
| Its `marks`, and the judge's `excused` | Any server's fault, and any order | No relay's or controller's, and a gateway's only for feeders that it has held. An order excuses only `restore` |
| Its plan `long` | It ended before paced sealing was due | It is 450 s longer |
| The control room's day | Retries for 90 s, and 408 or 503 | One try, and 412 |
| Its `connect` | Any failure, for 90 s | The first client must get data. It is replaced once if c104 then takes itself for muted |
| `scattered_and_noisy` | All after the first power cut of a device | The same, and also the middle and the last of each device's promptly acked readings |
