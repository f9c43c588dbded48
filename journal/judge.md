# The judge and its record

## The problem

A full drill has 600 million readings and about 400 million applied commands. The judge must find one lost
reading among them, from a record small enough to keep, in a format that an outsider can check, and without
asking any server how it did. Sources: the drill specification, and the code of the store and the disk wrapper.
All figures here are single runs on a 32-core machine that was busy with other work (load 45 to 120).

## Sums for all, rows for some

Each feeder and window gets a count, two sums and an order-independent checksum, once from the devices and
once from storage. Sums alone miss two devices' values being swapped; a test does that, and only the checksum
sees it.

Checksums have one flaw. A reading that was never acked may be stored or not, so the stored set lies somewhere
between "acked" and "sampled", and no equality holds. Three ways out:

| Option | Verdict |
|---|---|
| Compare counts only, in such windows | A stored unacked reading hides a lost acked one, and power cuts are when both happen. Kept as the fallback. |
| Record every reading | The traced rows cost about 15 bytes each, gzipped, so 600 million would take 9 GB. |
| List every *unacked* reading, look each up in storage, and subtract those found | Exact, and such readings are few. Chosen. |

"Few" was wrong for drills that fail. Two that never drained listed 2 million held readings a part, for records
of 53 and 84 MB at 50,000 and 200,000 devices. Held readings now stop being listed at 100,000.

A generated record of 4 million devices for 30 s, with 14 real logs:

| | |
|---|---|
| Record | 33 MB: windows 10.3, stored 8.2, published 8.1, traced readings and their copies 5.3. It had no commands or edges. |
| Reading 600 million × 2 back | 2.5 s on 20 cores, 19 CPU-seconds. A copy is usually the same bytes as its original, and is decoded once. |
| `check` | 2.2 s |

## Acked before fsync

The obvious test cuts the power and looks for losses. This system defeats it: it repairs by union, so an ack
with one copy, or before one fsync, has been mended by the time that anybody looks. So the drill's disk wrapper
notes each fsync, the read-back maps each block to the first one that covered it, and the judge compares that
with the ack's arrival. The planted `ack-before-fsync` and `ack-with-one-copy` lose no data at all, and are
caught on 87,540 and 80,370 readings.

It has to be the *first* covering fsync, because a restarting store writes its tail again. After a disk is
emptied or damaged, the refilled copy looks late (by up to 9.7 s in one run), so each such event excuses one
fsync for earlier readings. In a healthy run the closest ack came 4.75 ms after its second fsync, which is the
fastest link's delay. That is also the check's blind spot: a faster fsync can hide behind the link.

## What the simulator may decide

As little as possible, since allowances depend on lease grants that it never sees. It times answers from the
*step*, not from the edge's clock, and says when a device was excused instead of dropping it. For tracking it
writes only changes in how many devices follow each activation, so a renewal costs nothing. For fencing, a
command's first and last application are enough, whatever the number of devices.

As a check, one edge's p99 was worked out again in Python from the traced third of the devices, in two drills:
59.9 and 55.2 ms, against the judge's 60.0 and 55.2. The floor came out at 42.7 to 42.9 ms on 50,000 `home`
devices; the links' table gives 4 + 38.4 ms before any jitter on the way up.

## Where the judge was wrong

| Mistake | How it showed | Fix |
|---|---|---|
| A part with an empty table of commands passed | A test that empties each table in turn | Each part states its totals |
| `backlog_drain_s` ran to the *last* overdue reading | 12.6 s in a drill that had long recovered: on a 1% link, some reading always loses two tries | It ends at the first moment with none overdue |
| A coordinator back with an empty disk counted as a voter | Two field drills failed on an edge that no correct system could serve | It is disabled until the others have had a majority |
| A dead gateway's disk counted as a second copy | By reading: a cluster that never restored copies would have passed | After 5 s only running gateways count |
| A leap of cluster time made every skipped window "unpublished" | By reading | Windows are counted off only up to the next one that took place |
| A stalled simulator could read an honest activation 300 ms late, and call it false | By reading | A void drill allows for its longest stall |

## Readings of the specification

- A blind controller that keeps renewing breaks no listed count, since each command is within its own hold. It
  is counted under `held_past_lease`, once no reading could have reached the issuer for 1 s. The real controller
  sent its last command at most 267 ms after sampling stopped, in the two drills where that was looked at.
- A hold counts from when the command reached the simulator, not from when a device applied it. Otherwise
  delay could stretch it unseen. The longest seen was 1,981 ms.
- Any cut from a role that a node needs makes it unhealthy, even a delay. A slow or full disk does not, because
  commands are promised regardless.
- An edge that is not scored is left out of `edges`, so that every entry has numbers.

## Planted bugs

Feature flags would have been quicker to run, but leave the bugs in the source, one wrong flag from a release.
Patches can't ship. They have no context lines, so only a change to the very line breaks one. All ten were
caught on their first run, and their eight scenarios were safe without them; it took 8 minutes, builds included.

| Bug | Count |
|---|---|
| `ack-before-fsync`, `ack-with-one-copy`, `no-fsync` | `lost` 87,540, 80,370 and 249,848 |
| `no-deduplication` | `double_counted` 86,329 |
| `coverage-over-connected` | `wrong_coverage` 669 |
| `no-command-deadline` | `deposed_applied` 3, the first 511 ms after the successor's grant |
| `device-has-no-fence`, `device-forgets-fence` | `out_of_order_applied` 7,886 and 3,278 |
| `device-never-reverts`, `blind-controller-renews` | `held_past_lease` 2 and 12 |

On the code of aeb6fe1, nine were caught again. With `no-deduplication` the drill exited 1 before it could judge: a feeder
never showed two copies, so the fleet never became steady. The first guess, acks lost in the warm-up, was wrong, since
ideal links changed nothing. Devices also resend as they attach, and a doubled reading would part the copies' marks for good. The patch
now doubles only readings over 2 s old. With the scenario unchanged it was caught in two runs of two, the first as
`double_counted` 25,891.

## A planted bug that was no longer reached

With protocol 3, `no-deduplication` passed its drill. The judge was not at fault. The scenario dropped acks for 2 s, and later acks now repeat those, so devices resent about a hundred readings, none of them old enough
for the patch. It now drops them for 13 s, and the judge counts 208,722 readings twice. CI only checks that the patches apply, so this went unseen until they were all played again. The other ten were caught.

## Two planted bugs that had gone stale

[The final check of 0.6](final-check-of-0.6.md) caught 13 of 15. Both misses were rot in the plants, and both are caught again.

| Bug | Why it was missed | Now |
|---|---|---|
| `no-deduplication` | A new debug assertion stopped the gateways before anything was counted twice. With that one removed, a second did | Drills play a build without debug assertions, like a release. The judge counts 197,619 doubled readings |
| `tentative-time-ends-gaps` | Since "Keep a returned pair's later windows marked until it has passed its readings on", a second rule marks the test's windows too | The patch removes both rules. **So that test no longer guards `Gap::undated` alone** |

The other plants that drills catch were not played again without the assertions.
