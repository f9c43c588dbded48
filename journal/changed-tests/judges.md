# Changed tests: judges and cases

Each was compared with its form at 1d9787c, or with the script that it ports, by a reader who had not changed it. They were read as of f710c8ed, and not played.

## Mended since

| Test | What was looser | What it does now, and what is left |
|---|---|---|
| `rollback-unnoticed` | It no longer checked that the files were back within 1.8 s, so a slow machine could pass it without reaching the bug | It moves each log's last time of writing along with its ctime, so the logs look like originals however slow the machine is. It is right only once `status` shows armed servers and all 20 devices holding a later stop. If the servers notice the rollback, it has no verdict |
| `planted/device-forgets-fence` | It planted a second bug, which switched tickets off | It plants only the first. With that alone the `replay` drill passed, since old commands count no ticket of the new boot. So `planted/run` now demands that the device's own test fails, and this patch no longer tests the judge. `device-has-no-fence` is left to plant `out_of_order_applied`. The other two ported patches of the device were not played here |
| `slow-gateway-ends-limit` | It has 3,000 devices in place of 30,000, and demands `safe` and no overload in place of exit 0 | The original is `drills/slow-gateway-ends-limit.toml`, unchanged. Played once on four idle cores, it exited 0, with 0.8 s over the limit and an ack p99 of 926 ms. CI judges no speed, so its gate stays the small one |
| The outsider's `marks` | Two allowances were stated nowhere | `audit/outsider/promises.md` states them. The check is as loose as before |

## Still looser, and no changed promise justifies it

| Test | What changed |
|---|---|
| The cases' second try | A case that is void or whose wait ran out is played once more. Some waits are the demand itself, and a stall during the setup also makes a timed case void. So a fault that shows only at times can pass. Against that, a wrong case now fails CI at all. It stays, as `audit/cases/README.md` documents it |

## Looser, and justified

| Test | What changed, and why |
|---|---|
| Both judges: two values for one slot | They are no longer `invented` in themselves, since both are now kept. Tallies and listed readings still show a value that nobody sampled. One can hide only among unlisted unacked readings, which begin at 100,000 |
| Both judges: when a command was issued | Its controller's note counts, even if that is over 500 ms before its arrival. In return, a stalled simulator or a later event excuses no false activation |
| The judge: windows that cluster time leapt over | They may stay `stale` if the first window after the leap may. Nothing was sampled in them |
| The outsider's `finalised` | It is due 640 s after the window's ten minutes have ended, as the changelog says |
| The outsider's refusals | A twin's refused reading may be saved, since a union drops nothing. Other devices get no such allowance |
| `false-loss` | A `possible` loss is allowed, as the changelog says |
| `restore-strands-moved-devices`, the upgrade | They no longer demand that old firmware is served, or that its backlog arrives. The upgrade demands that it gets no ack and no command |
| The two cases of `final` | `late` readings are left out of the pages' count. The windows' count must now stay too. Neither case demands that the late readings are listed |
| Quoted texts in `crates/enrolment` | Two tests that accepted an address with a line break and a comma are gone, since such a file is now refused, with an upgrade step. Against lost rows it is stricter: the open quotation mark's file is kept, two that passed in silence are added, and both remedies are tried |

## Stricter, with gaps

| Check | What is left |
|---|---|
| `stale` ends within 3 s of a fault, in both judges | A fault of any server excuses every window, and the Rust judge skips a void drill. CI doesn't hold the product to it: its drill need only be `safe`, and `stale-outlasts-fault` allows 20 s more |
| The outsider's `marks` | Any standing order excuses every mark, and a node that is dead for good excuses the rest of the run |
| Slow telemetry excuses no overload, in both judges | A delay of over 1 s still does, as `docs/reference/judging.md` says |
| A known issue may not get worse | `dark-late-half` and `dark-waiters-back` always have the size 1, which is their bound, and need not be `safe`. So they can't fail |

## The rest

Stricter: a `final` window never changes, both readings of a slot are stored, the cases' other drills must be `safe`, and `full-link` shapes batches too. The outsider has new checks and faults.
`retried-resume-lifts-stop`, `baseline-counts-as-delivered`, `loss-names-sound-time` and the dispatch's dips demand more than their originals.

As strict: the other ported cases keep their sizes and thresholds. Some now wait for their starting state, where they sampled it once. `audit/scenarios` is unchanged.
