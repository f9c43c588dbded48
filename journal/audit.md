# Auditing from outside

## The problem

The servers, the simulator and the judge were built together, so they can share a blind spot. The audit was written
from the design, `docs/` and `/openapi.json`, without reading any Rust. That also tests the documents: whatever the audit
needed and couldn't find is missing from them. [audit/promises.md](../audit/promises.md) lists the checks.

## Choices

| Question | Chosen | Why not otherwise |
|---|---|---|
| How to doctor a record | A copy in memory, and only the promise in question is checked again | Rewriting gzipped tables and running every check would cost a whole check for each promise |
| When a doctor counts as caught | Its check has a finding that the untouched record lacks | "The audit fails" is also true of a record that failed before, or for another reason |
| Large records | Ranges of 500,000 feeder-windows, each read anew | Every check of readings is local to a window. The soak drill has millions of them |
| Excuses | Who can reach whom, for each period between faults | A rule for each kind of fault misses combinations |
| Exact aggregates beside a simulated fleet | The Python devices get a feeder to themselves | With six devices a window has 64 subsets, so even an early revision is checked exactly. A record bounds it only loosely |
| A stale command on a real cluster | SIGSTOP the device for 4 s, so that commands wait in its socket | It needs no hook in the device, and no proxy |
| AEGIS-128L and Ed25519 | `pyaegis` and `cryptography` | They reproduced the page's vectors at the first try |

On a busy 32-core VM, a record of 6,000 devices took 5 to 12 s to check and 13 to 24 s to self-test. A record of the
full fleet or of the soak drill was not available; `fleet.toml` with all 2,400 feeders and 9,600 devices took 44 s
and 1.4 GB to check, and 16 s to self-test.

## What it found

With 17 scenarios of its own, 18 random seeds, six of `drills/` scaled down, and five runs of the clients:

| Fault | Seen by | Evidence |
|---|---|---|
| Wall clocks that step back during a blackout leave cluster time behind the devices | Both judges | `dark-leap-back.toml`: 7.8 s behind, 8,221 valid readings refused, and rebooted devices took a second reading with the same identity |
| Wall clocks that step forward during a blackout, or 100 ms before one, move cluster time by an hour | Both judges, but the drill exited as void | `dark-leap-forward.toml`, `leap-then-dark.toml`: valid readings refused, and the backlog never drained |
| A revision fell from 2,969 to 2,503, not marked stale | Only the audit | `forgetful.toml`: both aggregators and a gateway emptied, while another gateway was paused |
| After a blackout the command log lacked its last seconds, and didn't say so | Only the clients | Commands that the Python device had applied were in neither aggregator's log |
| A device's readings up to "now" lacked an acked one of the current window | Only the clients | 11 of 344 pages in one run |
| Regions of 300 meters, a third of one lying, answer late | Both judges | `tiny.toml`: p99 118 to 124 ms |
| The judge left edges unscored while gateways were cut from controllers | Only the audit | `deaf-controller.toml`, where the system was on time, and `tiny.toml`, where it was not |

Rereading the caveats in `docs/` raised these: `up` set a retention limit without saying so; both copies could go to one
machine once only one site was left; an export of times without windows was unchecked and still exited 0; one old
coordinator disk could lose a confirmed order after a blackout; a cut-off aggregator honoured a revoked token without
limit; and a removed node kept its link keys.

The audit was also run on about 100 records of other drills. It agreed with `nordlicht check` on every one that had
today's format, among them one with a reading twice in a log and one with a false activation. `overlap.toml` on three
loopback hosts was clean.

## Wrong guesses

- `dark-leap-back.toml` first looked like lost readings that the judge had missed: 1,122 expected and 561 stored. The
  judge was right. The devices had forgotten the first 561 at a reboot, and the second had the same identities, which the
  audit took for the first. The cause is that cluster time fell back, and `steady_cluster_time` now names it.
- The scenarios aimed at the lease, at takeovers during takeovers, at one-way cuts and at damaged disks found nothing.
  The faults were where a document said "for good" or "may": reading caveats was the quickest way to a failing scenario.

## What the protocol's page lacked

No byte layout was wrong. The page didn't say how to enrol a device, how a welcome is matched to its relay, what to do
with a slow welcome after the first, the credit before the first ack, which of two anchors gives the age, or whether a
command for other classes counts as applied. Two formulas depended on the precedence of `mod` and `>>`.

## The last two runs

Both are whole runs of `JOBS=4 audit/run` on 12 cores of a shared 32-core VM, and took 7 minutes each.

**At cf50cbd, two of the 23 drills failed.** In `forgetful.toml` a revision still fell without being marked stale, which
024e594 mended. `for-good.toml` left 10,491 readings of two feeders unacked for good. By the coordinators' log, a gateway
whose acks were being lost got those feeders back when its penalty ended, and balancing then gave it two more, which were
idle since sampling had stopped. It counted as cut off only if the devices of *most* of its feeders looked elsewhere, and
two of four is not most. aeb6fe1 counts only feeders whose devices send something, with a test that fails without it.

**At aeb6fe1, with the Python device of 7bc066f, all passed and none was void.** It was run once.

| Part | Result |
|---|---|
| The Python device | 12 of 12 tests |
| Clients beside 6 faults | 10 of 10 promises, over 1,761 acks, 1,905 commands, 14,795 aggregates and 353 pages of readings |
| The 17 scenarios, and seeds 9001 to 9006 | Each drill exits 0, holds all 30 checks, and has all 30 doctored copies caught |
| Loop p99 | 48 to 77 ms, with the simulator's lag at most 3.9 ms |
| Takeover | 359 to 463 ms in ten drills, and **673 ms** in `grey.toml` |

The controller in `grey.toml` is not halted: its traffic with the coordinators is delayed by 150 ms each way. `quick_takeover`
times only halted controllers, so that drill passes, but the 500 ms don't hold for such a fault. No edge fell into that gap.
