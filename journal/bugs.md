# Every bug

`journal/index-bugs` writes this page from each entry's first lines.

## Open (53)

- [aggregators-death-ends-slow-control](bugs/aggregators-death-ends-slow-control.md): both aggregators of a region with only slow meters die.
- [cloud-ends-dispatch](bugs/cloud-ends-dispatch.md): Four solar inverters of 4 kW gave a dispatch of -1.6 kW, and then a cloud halved the sun.
- [cold-start-crowds-first-gateways](bugs/cold-start-crowds-first-gateways.md): an old cluster whose servers all started together did not come up.
- [cramped-disk-cramps-all](bugs/cramped-disk-cramps-all.md): It has no test, and no fix was tried.
- [direct-step-takes-seconds](bugs/direct-step-takes-seconds.md): with 160,000 direct devices, a step after a site's loss took 5.2 s.
- [drain-reverts-slow-region](bugs/drain-reverts-slow-region.md): each of 24 regions has one battery with a meter of 2.4 s.
- [drift-expires-commands](bugs/drift-expires-commands.md): with no fault, sites 16 ms apart, and clocks that drift by the permitted 1,000 ppm each way, 9 of 48 steps took up to 712 ms.
- [enrolment-in-outage-stops-acks](bugs/enrolment-in-outage-stops-acks.md): the streams between the coordinators and a feeder's second gateway stalled for a second or two.
- [false-headroom-delays-full-order](bugs/false-headroom-delays-full-order.md): all batteries of a pushed feeder are empty, and claim 3 kW each.
- [heatwave-fails-now-and-then](bugs/heatwave-fails-now-and-then.md): One cause of the unacked readings is fixed.
- [held-event-lags-beside-differing-copies](bugs/held-event-lags-beside-differing-copies.md): while a feeder's copies differ, its gateway may withhold a window's totals for 1 s before it names that window.
- [killed-test-plays-on](bugs/killed-test-plays-on.md): after `prequalify` is killed, or its machine is lost, the running test plays to its end.
- [late-devices-pass-limit](bugs/late-devices-pass-limit.md): with a steady demand, a command took a feeder up to 47% past a limit, for about a second.
- [late-gateways-readings-count-as-lost](bugs/late-gateways-readings-count-as-lost.md): The manual then listed it as a limit.
- [late-returns-cut-reserve](bugs/late-returns-cut-reserve.md): all servers restarted, while the relays' last 3 s of datagrams to the controllers arrived once more, 3 s late.
- [later-seeds-miss-tolerances](bugs/later-seeds-miss-tolerances.md): Those seeds were played only for their first 13 s of an overload, with slightly other constants, and for a dispatch only where over 97.5% go unheard.
- [live-streams-take-gigabytes](bugs/live-streams-take-gigabytes.md): the 64 allowed streams of 2,400 feeders stall for 8 s.
- [long-views-hide-events](bugs/long-views-hide-events.md): in the console's view of 3 hours, a dip to 49.75 Hz with +3.87 MW reads 50.000 Hz and +0.02 MW, and nothing shows where to zoom.
- [loss-keeps-neighbour-unfinal](bugs/loss-keeps-neighbour-unfinal.md): one feeder loses both logs.
- [lost-registers-count-twice](bugs/lost-registers-count-twice.md): The seeded test of the census once demanded the exact sum 4 s after its faults, and then allowed 31 s.
- [marks-follow-unwitnessed-blackout](bugs/marks-follow-unwitnessed-blackout.md): Every server returns from a power cut with its wall clock an hour ahead, 5 s before any device.
- [marks-outlast-restart-of-both](bugs/marks-outlast-restart-of-both.md): after both gateways of a feeder have restarted together, some answers stay `stale` for longer than the 3 s that the checks allow.
- [marks-wait-for-refill](bugs/marks-wait-for-refill.md): after a busy gateway's death, its feeders' last windows stay `stale` for longer than the 3 s that the judge allows.
- [misled-relay-misdates-first-devices](bugs/misled-relay-misdates-first-devices.md): a relay starts while no device runs, and what it sends to all other servers takes 0.4 s.
- [misled-relay-misdates-readings](bugs/misled-relay-misdates-readings.md): a relay restarted behind a delay of 0.45 s in one direction.
- [mostly-offline-feeder-stays-overloaded](bugs/mostly-offline-feeder-stays-overloaded.md): It is a cost of allowing for silent devices.
- [newcomers-dip-full-feeder](bugs/newcomers-dip-full-feeder.md): It is the price of newcomers-overload-beside-lost-link.
- [newcomers-overshoot-dispatch](bugs/newcomers-overshoot-dispatch.md): a dispatch went over 140% in 33 of 7,000 regions, to at most 164%.
- [overload-ends-late-rarely](bugs/overload-ends-late-rarely.md): an overload is to end 2 s after the loads show it.
- [real-day-judged-on-one-copy](bugs/real-day-judged-on-one-copy.md): It has no test, and no fix was tried.
- [restarting-relays-revert-devices](bugs/restarting-relays-revert-devices.md): each of two relays crashes every 2.4 s, in turn.
- [resting-members-slow-steps](bugs/resting-members-slow-steps.md): while most of a large region's members rest, four hard cases take longer to a command than their tests once allowed.
- [returned-uplink-reverts-devices](bugs/returned-uplink-reverts-devices.md): a feeder's uplink fails for 42 s, while commands still reach it, and returns during a ramp.
- [risen-schedule-keeps-car-down](bugs/risen-schedule-keeps-car-down.md): a charger's schedule rises from 10 A to 16 A during an order for a tenth.
- [scattered-liars-gain-by-stall](bugs/scattered-liars-gain-by-stall.md): The manual then listed it as an assumption, although it promises that a quarter of liars moves nothing.
- [seldom-meters-swing-feeder](bugs/seldom-meters-swing-feeder.md): a region has only eight chargers, which send values every 5 s, all in step.
- [several-returned-logs-stay-marked](bugs/several-returned-logs-stay-marked.md): The fix of returned-readings-stay-marked leaves it.
- [shared-followers-double-forced-move](bugs/shared-followers-double-forced-move.md): after a forced move, two followers with `--share 1/2` and `2/2` delivered 119 and 123 readings twice, in 2 runs of 2.
- [site-loss-late](bugs/site-loss-late.md): Behind concentrators it no longer shows.
- [slow-hellos-expire-later-commands](bugs/slow-hellos-expire-later-commands.md): for 40 s, what devices send to relays takes 85 ms longer, with sites 20 ms apart.
- [slow-inverter-only-reports](bugs/slow-inverter-only-reports.md): It is the cost of starves-its-meter.
- [slow-meters-late](bugs/slow-meters-late.md): One change shortens the worst cases.
- [slow-relay-reverts-device](bugs/slow-relay-reverts-device.md): The manual listed it as a limit.
- [slow-start-after-clock-step](bugs/slow-start-after-clock-step.md): It is not new: 0.3.0 showed it in 2 runs of 2.
- [split-leaves-readings-unacked](bugs/split-leaves-readings-unacked.md): after a site had been cut off from the other servers of 4 million devices, five readings were never acked.
- [step-beside-outage-is-late](bugs/step-beside-outage-is-late.md): It is the price of stall-leaves-liars-alone, and was listed as an assumption.
- [stream-without-id-misses-long-absence](bugs/stream-without-id-misses-long-absence.md): The manual then listed it as a limit, where 0.6.0 had promised that a client which reconnects misses nothing.
- [tenfold-devices-stall-gateway](bugs/tenfold-devices-stall-gateway.md): The gateways no longer stand still, but they don't catch up.
- [tentative-enrolment-stays-stale](bugs/tentative-enrolment-stays-stale.md): Release 0.6.0 has it too, and the manual then listed it as a limit.
- [three-deaths-leave-backlog](bugs/three-deaths-leave-backlog.md): It has no test, and no fix was tried.
- [wide-damage-names-false-loss](bugs/wide-damage-names-false-loss.md): a power cut damages several bytes of a block in each of a feeder's logs, and ruins both running indexes.
- [window-late-between-two-aggregators](bugs/window-late-between-two-aggregators.md): 0.5.0 has it too, in the same windows.
- [worst-day-collapses](bugs/worst-day-collapses.md): The loads that were found to feed themselves are mended, and busy gateways still drain too slowly.

## Assumptions and limits (13)

- [aged-out-reading-counts](bugs/aged-out-reading-counts.md): an owner saves a reading and dies before the ack.
- [loops-miss-rarely](bugs/loops-miss-rarely.md): What is left is an assumption, and is marked.
- [lost-reply-refuses-next-order](bugs/lost-reply-refuses-next-order.md): It is now an assumption of the manual, since no rule can be right in both of its worlds.
- [minority-moves-region](bugs/minority-moves-region.md): The estimator's model showed the further cases.
- [relief-overloads-beside-offline-inverters](bugs/relief-overloads-beside-offline-inverters.md): What is left is an assumption, and is marked.
- [rollback-unnoticed](bugs/rollback-unnoticed.md): The cases `rollback-unnoticed` and `rollback-lifts-stop` show what is fixed.
- [survivors-wait-a-minute](bugs/survivors-wait-a-minute.md): It is what island-collapse-blinds-region has left.
- [time-wrong-after-blackout](bugs/time-wrong-after-blackout.md): votes that were 0.5 s late set cluster time back against right wall clocks.
- [torn-tail-unnoticed](bugs/torn-tail-unnoticed.md): after a blackout, a log without its last 6 s passed for whole while the other holder was away: two copies, and short windows, pages and exports, all unmarked.
- [unsaved-revocation-is-undone](bugs/unsaved-revocation-is-undone.md): a restore undid an enrolment that no surviving gateway had saved, and nothing said that there was one.
- [unwitnessed-setback](bugs/unwitnessed-setback.md): a restore put a gateway on a snapshot from 2 s before a crash, and its partner was removed.
- [way-back-drops-readings-unmarked](bugs/way-back-drops-readings-unmarked.md): all readings that were acked since the upgrade were gone, and nothing said so.
- [wrong-hour-stays-for-months](bugs/wrong-hour-stays-for-months.md): Marked, and now an assumption.

## Fixed or closed (1001)

- [abandoned-order-undoes-later](bugs/abandoned-order-undoes-later.md): a dispatch of +30 kW waited at a cut-off aggregator, which missed the sender's close.
- [abandoned-test-returns-after-resume](bugs/abandoned-test-returns-after-resume.md): an emergency stop makes `prequalify` exit 2.
- [absent-node-waives-force](bugs/absent-node-waives-force.md): While one node was down, an unsafe removal of another needed no `--force`
- [absent-pair-blocks-pages](bugs/absent-pair-blocks-pages.md): with both of a feeder's gateways away and no other pair to take it, a device's pages got 503 for as long as that lasted.
- [acked-below-trim-mark](bugs/acked-below-trim-mark.md): after a first start with clocks an hour ahead, and new coordinators, 313 readings were acked and all three logs were empty.
- [acked-reading-not-in-window](bugs/acked-reading-not-in-window.md): Ask for a window just after a device has got its ack.
- [added-gateway-strands-tunnel](bugs/added-gateway-strands-tunnel.md): a gateway is added by the steps of `docs/operate/nodes.md`, and takes over a feeder.
- [address-taken-for-a-row](bugs/address-taken-for-a-row.md): an enrolment was refused for an open quotation mark, though the cell was a valid one with a second line `12, High Street`.
- [adjoining-exports-lose-a-minute](bugs/adjoining-exports-lose-a-minute.md): Adjoining exports lost the minute on their boundary
- [admitted-nodes-lock-api](bugs/admitted-nodes-lock-api.md): To move it, 12 new ones are admitted with `node add` before they are started.
- [agent-leaves-its-timer](bugs/agent-leaves-its-timer.md): The agent left `WMaxLimPct_RvrtTms` at 3, which ended a limit that the owner wrote later.
- [aggregator-dates-token](bugs/aggregator-dates-token.md): a stand-in for an aggregator told `disarm` that it was half an hour later.
- [aggregator-removal-leaves-history-in-one-site](bugs/aggregator-removal-leaves-history-in-one-site.md): an aggregator was removed while its neighbour in the site was down.
- [ambiguous-schedule-is-booked](bugs/ambiguous-schedule-is-booked.md): in a file with semicolons, `1,200` was booked as 1.2 MW.
- [archive-not-scrubbed](bugs/archive-not-scrubbed.md): The last local copy went on a check that was a day old, objects were compared by size only, and roster and manifest were never read back.
- [archive-upkeep-fails-unseen](bugs/archive-upkeep-fails-unseen.md): with a key that couldn't list, files left the gateways and no roster was archived.
- [archived-readings-go-to-new-device](bugs/archived-readings-go-to-new-device.md): It remains of restore-gives-readings-to-wrong-device.
- [arming-misses-resume](bugs/arming-misses-resume.md): under an emergency stop, a disarmed region has a suspended setpoint of 100%.
- [arrived-devices-stay-awaited](bugs/arrived-devices-stay-awaited.md): 15 running devices are moved to a limited feeder, and 20 that are off are enrolled on it, in one file or within 6 s.
- [arriving-car-is-pinned](bugs/arriving-car-is-pinned.md): A car that was plugged in during an order for 10%, and ramped by 1 A a second, was held at 6.9 A where 15 A was due.
- [asked-keeps-missed-commands](bugs/asked-keeps-missed-commands.md): `asked_w` kept an old order where commands came late
- [asks-too-soon](bugs/asks-too-soon.md): An inverter's dongle drops requests in the first 0.5 s of each connection.
- [audit-omits-stream-after-stop](bugs/audit-omits-stream-after-stop.md): a stream that began again after a stop and a resume was not in the audit log.
- [averaging-meters-refute-true-ffr](bugs/averaging-meters-refute-true-ffr.md): The grid truly dips to 49.58 Hz for 0.7 s, and then stays at 49.8 Hz.
- [backlog-passes-in-silence](bugs/backlog-passes-in-silence.md): one feeder was offline for 60 s.
- [backlog-short-after-two-step-move](bugs/backlog-short-after-two-step-move.md): an owner and its copy lost their links to the other gateways, and their feeder moved in steps to two others.
- [backlog-unmarked-after-cut](bugs/backlog-unmarked-after-cut.md): It was a lead, seen once: 1.5 s after it was cut off with a gateway, an aggregator gave old windows without `stale` that lacked an acked backlog.
- [backlog-without-frequency-blocks-upgrade](bugs/backlog-without-frequency-blocks-upgrade.md): while a feeder's copy still ran 0.5.1, a device sent a backlog without frequencies.
- [backup-in-recovery-stays-stale](bugs/backup-in-recovery-stays-stale.md): It has not been shown on real processes.
- [backups-roster-misleads-moved-device](bugs/backups-roster-misleads-moved-device.md): a device was moved after a backup.
- [bad-sectors-keep-gateway-down](bugs/bad-sectors-keep-gateway-down.md): Four segments of a gateway's log have one bad sector each, and the gateway restarts.
- [bans-full-battery](bugs/bans-full-battery.md): A battery charges at 2500 W by itself, and is ordered to 4000.
- [baseline-drains-reserve](bugs/baseline-drains-reserve.md): a battery at 12% discharges 3,000 W on its own schedule.
- [batches-keep-device-in-tunnel](bugs/batches-keep-device-in-tunnel.md): A home's UDP is blocked until the agent uses the tunnel, and is then let through.
- [blank-header-refuses-stop](bugs/blank-header-refuses-stop.md): a script whose preview had failed sent `If-Unchanged: "null"`, `""` or an empty `Given-At`.
- [brief-release-keeps-old-baseline](bugs/brief-release-keeps-old-baseline.md): a battery charges 3,000 W when the frequency dips to 49.965 Hz.
- [broken-copy-cuts-config](bugs/broken-copy-cuts-config.md): the connection broke during the copy, and left a cut `secrets.toml`, with which the node would not have started again.
- [brought-file-counts-nowhere](bugs/brought-file-counts-nowhere.md): The move to a late disk had it before.
- [browser-cannot-post-json](bugs/browser-cannot-post-json.md): A page of another origin could not post with `Content-Type: application/json`.
- [bursts-end-carrying](bugs/bursts-end-carrying.md): A remainder of slow-meter-counts-a-fifth.
- [busy-charge-never-ages](bugs/busy-charge-never-ages.md): A regression from the fix of keeps-busy-answer: 0.5.0 passes the case.
- [busy-gateway-keeps-unacked-feeders](bugs/busy-gateway-keeps-unacked-feeders.md): a firewall drops all that one gateway sends to devices.
- [busy-link-drops-commands](bugs/busy-link-drops-commands.md): Behind other traffic on a slow link, up to half of the commands were dropped, and all counted as sent.
- [busy-poll-drops-order](bugs/busy-poll-drops-order.md): An inverter takes 0.1 s for a request, and answers one poll of its meter with "busy".
- [busy-writes-keep-reserve](bugs/busy-writes-keep-reserve.md): An inverter answers every write with "busy".
- [bypass-never-returns](bugs/bypass-never-returns.md): 600 devices that had bypassed their concentrator still sent direct 65 s after it had recovered.
- [cancelled-dispatch-never-gauged](bugs/cancelled-dispatch-never-gauged.md): 30 batteries give 80% of what they claim.
- [cap-outlasts-release](bugs/cap-outlasts-release.md): An inverter that never turns `WMaxLim_Ena` off stayed capped for 3 s after a stop.
- [carried-feeder-disagrees](bugs/carried-feeder-disagrees.md): A regression from carried readings.
- [carried-followers-hide-deaf](bugs/carried-followers-hide-deaf.md): of a region's 35 batteries, 20 get no commands.
- [carried-frequency-hides-event](bugs/carried-frequency-hides-event.md): A regression from carried readings.
- [carried-lag-counts-as-missed](bugs/carried-lag-counts-as-missed.md): A regression from carried readings.
- [carried-meters-end-following](bugs/carried-meters-end-following.md): A regression from carried readings.
- [changing-device-goes-offline](bugs/changing-device-goes-offline.md): relief holds 30 batteries at their feeder's limit.
- [charge-ceiling-ignored](bugs/charge-ceiling-ignored.md): A battery is at the 80% that its owner allows, as `SoCMax` and `SocRsvMax` of model 802 say.
- [chargers-swing-at-limit](bugs/chargers-swing-at-limit.md): Eight chargers with their meters in step swung their feeder between 55% and 98% of its limit, every 10 s, for good.
- [check-passes-three-relays](bugs/check-passes-three-relays.md): `config check --devices 4000000` passed three relays.
- [checks-loosened](bugs/checks-loosened.md): Five commits before 0.3.0 made a failing check pass by changing the check.
- [chown-at-start-ends-control](bugs/chown-at-start-ends-control.md): one coordinator was down, and another restarted after a `chown` of its folder to the owner that it had already.
- [chunk-at-horizon-stays-open](bugs/chunk-at-horizon-stays-open.md): a tester of this round's fixes, in 1 of 3 runs.
- [cluster-file-droop-in-hz](bugs/cluster-file-droop-in-hz.md): The cluster file has `deadband_mhz = 0` and `full_mhz = 1`.
- [cluster-file-limit-in-kw](bugs/cluster-file-limit-in-kw.md): The cluster file has `limit_w_per_device = 4`.
- [cold-start-elects-nobody](bugs/cold-start-elects-nobody.md): after all coordinators started together, they had no leader for minutes, with sound disks.
- [command-gap-edges-unchecked](bugs/command-gap-edges-unchecked.md): `export commands` passed a gap in which devices were heard
- [command-not-logged](bugs/command-not-logged.md): a controller that was killed as its first command arrived left applied commands out of the log and out of every gap, in 10 of 40 tries, and in seed 1029291.
- [commands-keep-dead-port](bugs/commands-keep-dead-port.md): A router kept a dead public address for flows in use, though what was sent to it still arrived.
- [commands-keep-device-in-mute-tunnel](bugs/commands-keep-device-in-mute-tunnel.md): A tunnel could no longer send to the relays, and still got their commands.
- [concentrator-deadlocks-on-swapped-addresses](bugs/concentrator-deadlocks-on-swapped-addresses.md): It came with the fix of `twin-acked-not-saved`, and was never released.
- [concentrator-dies-in-a-storm](bugs/concentrator-dies-in-a-storm.md): a concentrator died while the gateways were away and the relays shed hellos.
- [concentrator-drops-commands](bugs/concentrator-drops-commands.md): with feeders of 12 regions behind one concentrator, it dropped about 100 commands in a run, and changes came up to 390 ms late.
- [concentrator-strands-devices](bugs/concentrator-strands-devices.md): a device that doesn't vote was in its default for up to 20 s after a quick restart of its concentrator.
- [connecting-erases-standing-limit](bugs/connecting-erases-standing-limit.md): An installer's default of 10 A at stack level 1 was gone for good once the charger had connected, and the car drew 16 A.
- [console-calls-overload-held](bugs/console-calls-overload-held.md): the banner said "HELD WITHIN LIMIT" of a feeder beside "OVER LIMIT: feeder 2 at 112%", and beside "AT RISK".
- [console-cannot-end-stream](bugs/console-cannot-end-stream.md): End of a stream gets 412 if the stream's next setpoint comes while the dialog is open.
- [console-hides-feeders-at-risk](bugs/console-hides-feeders-at-risk.md): of seven feeders at risk, the banner named four.
- [console-hides-ffr-terms](bugs/console-hides-ffr-terms.md): FFR's trigger and hold showed nowhere, so a correction of them read as two equal sentences.
- [console-hides-restore](bugs/console-hides-restore.md): A restore undoes a feeder's limit.
- [console-hides-unknown-loads](bugs/console-hides-unknown-loads.md): `LOAD IN DOUBT` and `LOAD UNKNOWN` were in `status`, and never in the console.
- [console-keeps-old-device-answer](bugs/console-keeps-old-device-answer.md): a device still read "Follows commands: yes" 5 s after a disarming.
- [console-lacks-endurance](bugs/console-lacks-endurance.md): the page had no endurance, although the manual says that it shows the status.
- [console-misleads](bugs/console-misleads.md): some regions were drawn as the fleet, a lifted limit raised OVER LIMIT, a suspended dispatch looked active, good seconds stayed STALE, and a failed stop pushed …
- [console-says-no-order-while-unknown](bugs/console-says-no-order-while-unknown.md): while its aggregator heard no commands, the console's tile said "no order", beside the alarm that they were not heard.
- [console-says-nothing-is-committed](bugs/console-says-nothing-is-committed.md): for about 3 s after a booking, "Nothing is committed" stood beside "Done".
- [console-sells-nothing-as-droop](bugs/console-sells-nothing-as-droop.md): a row of 0 MW of FCR-N read "Begins the sale of 0 MW of droop".
- [console-small](bugs/console-small.md):  - A dialog stays open over the sign-in form when the token ends, and its alarm greets the next user.
- [console-speaks-the-apis-language](bugs/console-speaks-the-apis-language.md): -5 kW gave "expected u64 at line 1 column 16", and a doubtful order said to use `--force`.
- [coordinator-returns-after-restore](bugs/coordinator-returns-after-restore.md): a coordinator that came back after a restore undid later stops and revocations, blocked all orders, or applied the new entries on top of its old state.
- [copied-roster](bugs/copied-roster.md): after the cluster's objects were copied to a subfolder, the aggregators deleted the real roster and manifest.
- [crawling-gateway-keeps-feeders](bugs/crawling-gateway-keeps-feeders.md): It came with the thread that repeats a busy gateway's heartbeats.
- [crowded-orders-starve](bugs/crowded-orders-starve.md): of 6,000 armings of one region, 32 at a time, over 100 got 503 "no majority of coordinators answered", with every node up.
- [ctrl-c-leaves-test-running](bugs/ctrl-c-leaves-test-running.md): after `arm all` during `prequalify`, Ctrl-C ended the program without a warning.
- [current-window-lags-unmarked](bugs/current-window-lags-unmarked.md): behind delayed links, three unmarked current windows lacked readings that had been acked 1.3 to 1.6 s before, where 1.2 s are promised.
- [cursor-keeps-whole-backlog](bugs/cursor-keeps-whole-backlog.md): A follower caught up while 1,000 devices reported.
- [cut-backup-called-sound](bugs/cut-backup-called-sound.md): of 88 copies that were cut at the end of a record, 53 lacked orders and were "a sound backup".
- [cut-control-path-counts-as-survivor](bugs/cut-control-path-counts-as-survivor.md): a firewall parted one relay from the controllers, or the standbys from the relays.
- [cut-lease-path-counts-as-survivor](bugs/cut-lease-path-counts-as-survivor.md): It is a sibling of cut-control-path-counts-as-survivor.
- [cut-off-aggregator-old-settings](bugs/cut-off-aggregator-old-settings.md): `/v1/settings` said that a running fleet was stopped
- [cut-off-gateway-refuses-reinstated](bugs/cut-off-gateway-refuses-reinstated.md): eight running devices were revoked.
- [cut-off-relays-keep-devices](bugs/cut-off-relays-keep-devices.md): both relays of a feeder lose the other servers, while devices still reach them.
- [cut-off-site-shows-zero-unmarked](bugs/cut-off-site-shows-zero-unmarked.md): A cut-off site's aggregator gave short windows and an old `enrolled`, unmarked
- [cut-through-sites-shows-zero-unmarked](bugs/cut-through-sites-shows-zero-unmarked.md): one gateway of each site and both aggregators were cut off from the rest.
- [damaged-copies-dont-mend](bugs/damaged-copies-dont-mend.md): Both copies of a file that was sealed after the backup have a bad bit in the index, and each has one in a different block.
- [damaged-logs-name-false-loss](bugs/damaged-logs-name-false-loss.md): a power cut flips one bit in each of a feeder's logs, and ruins their running indexes.
- [damaged-misfit-is-no-loss](bugs/damaged-misfit-is-no-loss.md): Showed, in a test: a gateway came back with a damaged file that other coordinators had had sealed, and whose bounds fit no period.
- [dark-feeders-outvote](bugs/dark-feeders-outvote.md): With two feeders of three long without power, 5 edges of 28 took 460 ms.
- [dark-island-ends-response](bugs/dark-island-ends-response.md): the grid was at 49.45 Hz.
- [dark-limited-feeder-adds-response](bugs/dark-limited-feeder-adds-response.md): A region answers 49.91 Hz with its droop.
- [dead-connection-holds-stop](bugs/dead-connection-holds-stop.md): A firewall lost its state just before an IEC 104 stop, which then took 15 s.
- [dead-disk-counts-as-copy](bugs/dead-disk-counts-as-copy.md): a gateway whose every call failed with `EIO` counted as a copy.
- [dead-disk-one-copy-for-good](bugs/dead-disk-one-copy-for-good.md): With a gateway's disk dead and its process alive, its former feeders stayed on one copy
- [dead-gateway-cannot-be-removed](bugs/dead-gateway-cannot-be-removed.md): two gateways shared a machine, and the third died.
- [dead-meter-is-carried](bugs/dead-meter-is-carried.md): A regression from carried readings.
- [dead-relay-counts-off-devices](bugs/dead-relay-counts-off-devices.md): 20 of 60 batteries were off, and all of those had voted through one relay.
- [dead-relay-hides-stopped-devices](bugs/dead-relay-hides-stopped-devices.md): 40 batteries gave a dispatch of 30 kW, in a cluster with two relays.
- [dead-relay-keeps-device-in-tunnel](bugs/dead-relay-keeps-device-in-tunnel.md): It is older than the lanes' present rule.
- [dead-token-works](bugs/dead-token-works.md): a revoked token worked for 5 s after each start of an aggregator that was cut off with one coordinator.
- [deadline-before-signature](bugs/deadline-before-signature.md): by reading, and then in the test below.
- [deaf-relay-counts-as-survivor](bugs/deaf-relay-counts-as-survivor.md): a firewall dropped datagrams to one of two relays.
- [deaf-relay-doubles-dispatch](bugs/deaf-relay-doubles-dispatch.md): one relay stopped hearing devices, and both aggregators died.
- [deaf-relay-stops-small-region](bugs/deaf-relay-stops-small-region.md): datagrams to one relay's public port were dropped.
- [deaf-slow-meters-hide-overload](bugs/deaf-slow-meters-hide-overload.md): half of a feeder's devices got no commands, and their meters took 2.5 s.
- [deaf-slow-meters-keep-dispatch-short](bugs/deaf-slow-meters-keep-dispatch-short.md): 16 of 40 batteries with meters of 2.5 s got no commands.
- [decimal-comma-spills-into-note](bugs/decimal-comma-spills-into-note.md): Under the header `region,product,from,until,mw,note`, a row ends in `0,05,`.
- [delete-reply-crash](bugs/delete-reply-crash.md): an answer to a deletion that named another key aborted every aggregator.
- [deleted-raft-log](bugs/deleted-raft-log.md): a coordinator went on confirming entries into a deleted file.
- [deposed-gateway-loads-overload-feeder](bugs/deposed-gateway-loads-overload-feeder.md): a gateway lost the coordinators and the other gateways, but not the aggregators.
- [device-export-hides-open-time](bugs/device-export-hides-open-time.md): A gateway was away for an hour.
- [device-queries-stop-acks](bugs/device-queries-stop-acks.md): 32 clients each read one device's last minute, about 20 times a second in all, while the gateways fill 62 to 76% of their core.
- [device-sleeps-for-good](bugs/device-sleeps-for-good.md): After two blackouts and a leap of the clocks, one device never sampled again.
- [dialogs-differ-from-cluster](bugs/dialogs-differ-from-cluster.md): Tests: `dialogs.test.js` has each row, in Chromium.
- [dialogs-untrue](bugs/dialogs-untrue.md):  - Loading or clearing a schedule says "It replaces any such order before it".
- [direct-devices-lag-swings](bugs/direct-devices-lag-swings.md): 12,000 direct devices in two or three regions, on two relays, lag a swing by about 200 to 240 ms at p99.
- [disk-mounted-again](bugs/disk-mounted-again.md): two gateways ran on empty folders, and were restarted with their disks.
- [dispatch-after-resume-refused-for-good](bugs/dispatch-after-resume-refused-for-good.md): a dispatch right after `resume` or `arm` got 409 for a reserve of 0, and so did each retry with its key.
- [dispatch-dips-when-devices-move](bugs/dispatch-dips-when-devices-move.md): after a quarter of a region's devices were moved between its feeders, a dispatch gave 80% for 10 s.
- [dispatch-doubles](bugs/dispatch-doubles.md): With half of the fleet unheard, or sending no headroom, twice the power was given, and shown as met.
- [dispatch-falls-short](bugs/dispatch-falls-short.md): A dispatch gave half once the reserve had shrunk, 48% at saturation, and 4% after a takeover.
- [dispatch-judged-by-old-settings](bugs/dispatch-judged-by-old-settings.md): right after an order at one aggregator, a dispatch at another got a lasting 409 after a `resume`, or 200 during a stop.
- [dispatch-mislearns-against-frequency](bugs/dispatch-mislearns-against-frequency.md): while the frequency cancelled 92% of a dispatch, the region gave 30% where 8% was owed, and 120% for 27 s afterwards.
- [dispatch-misreads-changes](bugs/dispatch-misreads-changes.md): The model showed the first three.
- [dispatch-point-wrong](bugs/dispatch-point-wrong.md): A sale cuts a dispatch of 0.1 MW down to 0.02.
- [dispatch-pushes-wrong-way](bugs/dispatch-pushes-wrong-way.md): After a resume or a reversion, devices were told -400 for +800, as an offset that none can overrule.
- [dispatch-retry-acts-twice](bugs/dispatch-retry-acts-twice.md): a retry with the same `Idempotency-Key` put a cleared dispatch back in force.
- [dispatch-short-after-early-takeover](bugs/dispatch-short-after-early-takeover.md): after a takeover 1.3 s into a dispatch, the region was still 16% short 6 s after the order.
- [dispatch-winds-up](bugs/dispatch-winds-up.md): Against feeder limits the offset wound up to twice the dispatch, and a step of the frequency got no response for 2.2 s.
- [displaced-pair-hides-readings](bugs/displaced-pair-hides-readings.md): Readings that were acked before a late mount stay under it
- [documented-setup-fails](bugs/documented-setup-fails.md): a feeder that an enrolment had made could get no concentrator, and the refused edit broke every `--dir` subcommand.
- [downgrade-loses-readings](bugs/downgrade-loses-readings.md): going back to 0.2 and forward again dropped every unsealed reading of 0.3, with no loss named.
- [draft-is-read-as-parquet](bugs/draft-is-read-as-parquet.md): `HOUR.partial` lay beside the finished files during an export, or after a kill.
- [drain-deletes-history](bugs/drain-deletes-history.md): It is what replacing-a-gateway-deletes-history had left.
- [drain-moves-recent-copies-into-one-site](bugs/drain-moves-recent-copies-into-one-site.md): a gateway was removed while its only neighbour in the site was away.
- [drifted-clock-is-never-set](bugs/drifted-clock-is-never-set.md): A charger skipped heartbeats while it sent values, and was 3 s off.
- [dropped-fetch-is-published](bugs/dropped-fetch-is-published.md): It has not shown on real processes.
- [dropped-switch-is-offered-again](bugs/dropped-switch-is-offered-again.md): A remainder of dropped-switch-keeps-reserve.
- [dropped-switch-keeps-reserve](bugs/dropped-switch-keeps-reserve.md): An inverter confirms every write and keeps its timer, but `WSetEna` reads back as off.
- [drops-busy-release](bugs/drops-busy-release.md): An inverter answered the release with "busy", and fed in for 3 s more after a stop.
- [drops-partial-messages](bugs/drops-partial-messages.md): An MQTT battery sends power and frequency every second.
- [each-order-writes-the-card](bugs/each-order-writes-the-card.md): A regression from the fix of restarted-agent-ends-owners-setpoint.
- [early-coordinators-hide-undone-revocation](bugs/early-coordinators-hide-undone-revocation.md): a revocation was forced while all gateways were down.
- [early-coordinators-ignore-memos](bugs/early-coordinators-ignore-memos.md): at a restore the coordinators started 8 s before the aggregators, and the gateways' disks were mounted late over old folders.
- [early-enrolment-takes-undone-seat](bugs/early-enrolment-takes-undone-seat.md): It remains of restore-gives-readings-to-wrong-device.
- [early-reserve-calls-setpoint-clamped](bugs/early-reserve-calls-setpoint-clamped.md): The fix of setpoint-said-clamped-is-given leaves it.
- [emptied-feeder-loses-limit](bugs/emptied-feeder-loses-limit.md): all 20 batteries of a feeder at its limit were revoked.
- [empty-archive-judged-before-memos](bugs/empty-archive-judged-before-memos.md): a restore on an empty archive named no loss if the first gateway to be heard had a new disk, and the others came 20 s later.
- [empty-charger-keeps-drawing](bugs/empty-charger-keeps-drawing.md): An `Available` charger repeated its last sample on request.
- [empty-disk-passes-for-whole](bugs/empty-disk-passes-for-whole.md): after a staggered stop the owner started on a new disk, and its copy not at all.
- [empty-key-swallows-orders](bugs/empty-key-swallows-orders.md): a second stop with `Idempotency-Key: ""` got 200, and stopped nothing.
- [empty-range-has-a-window](bugs/empty-range-has-a-window.md): A range with `from` equal to `to` gave a window
- [empty-region-alerts](bugs/empty-region-alerts.md): `RegionUncontrolled` fired for good for a region without devices.
- [empty-window-stays-stale](bugs/empty-window-stays-stale.md): in seed 7312213 at 95beb33, after a blackout and a corrupt disk, the earlier windows of one gateway's feeders were still `stale` on both aggregators 10 s after …
- [empty-windows-stale-for-good](bugs/empty-windows-stale-for-good.md): a tester of the core promises.
- [ended-authority-blocks-roll](bugs/ended-authority-blocks-roll.md): `rotate api` says "run this command again; after a theft, do so at once".
- [ended-drains-block-enrolment](bugs/ended-drains-block-enrolment.md): It came with the fix of revoked-token-works-after-nodes-change.
- [energy-doubles-forced-move](bugs/energy-doubles-forced-move.md): after the same forced move, `export energy --allow-missing` paid 412.8 s for readings that cover 387.4 s.
- [energy-skips-outage](bugs/energy-skips-outage.md): The range of `export energy` began in a blackout.
- [enrol-refuses-address-without-spaces](bugs/enrol-refuses-address-without-spaces.md): a file was refused for an open quotation mark that it didn't have.
- [enrolled-devices-overload-feeder](bugs/enrolled-devices-overload-feeder.md): 15 batteries that were already running were enrolled on a feeder of 10, which the frequency held at its limit.
- [enrolment-409-while-pair-away](bugs/enrolment-409-while-pair-away.md): while a feeder's two gateways were cut off, a move got 409 for good under its `Idempotency-Key`, so a client that retries on 503 gave up.
- [enrolment-after-restore-spoils-windows](bugs/enrolment-after-restore-spoils-windows.md): a restore undid no enrolment.
- [enrolment-blinds-region](bugs/enrolment-blinds-region.md): when 240,000 devices were enrolled into a region of 8,000 running ones, three to five steps in a row took 122 to 456 ms, or were missed.
- [enrolment-blocks-stop-on-slow-link](bugs/enrolment-blocks-stop-on-slow-link.md): with 1 to 5 Mbit/s to each coordinator, an enrolment of 200,000 devices never ended, and `emergency-stop` was not confirmed meanwhile.
- [enrolment-counts-from-the-past](bugs/enrolment-counts-from-the-past.md): with fsyncs of 3 s, an enrolment counted from 10 s before it was answered.
- [enrolment-dips-dispatch](bugs/enrolment-dips-dispatch.md): 40 devices that are off are enrolled on a limited feeder, beside 20 that run.
- [enrolment-drops-rows-in-silence](bugs/enrolment-drops-rows-in-silence.md): `enrol` exited 0 with one or two of three rows, if rows stood above the header or a quotation mark was left open.
- [enrolment-ends-control](bugs/enrolment-ends-control.md): 12 batteries give a dispatch of 20 kW.
- [epochs-run-out](bugs/epochs-run-out.md): the coordinators' disks were full for 50 s while a lease lapsed 64 times.
- [erased-flash-uses-up-stamps](bugs/erased-flash-uses-up-stamps.md): One device's saved stop reads as 2^64 - 1.
- [evidence-forgets-its-gaps](bugs/evidence-forgets-its-gaps.md): a controller died during an event.
- [example-device-needs-one-ip-version](bugs/example-device-needs-one-ip-version.md): `examples/device.py` had no reading acked if relays and gateways had different versions of IP.
- [exchanged-off-devices-cut-dispatch](bugs/exchanged-off-devices-cut-dispatch.md): two limited feeders exchange 10 devices that are off.
- [export-does-not-wait-for-restart](bugs/export-does-not-wait-for-restart.md): An export that began during its aggregator's restart exited 2 at once.
- [export-fails-beside-old-aggregators](bugs/export-fails-beside-old-aggregators.md): `export readings` failed with "no such path" while the aggregators ran 0.5.1.
- [export-from-0-and-hangup](bugs/export-from-0-and-hangup.md): a tester of the clients.
- [export-of-commands-does-not-wait](bugs/export-of-commands-does-not-wait.md): Pause the lease holder for 8 s, and export commands 3 s into that.
- [export-omits-feeder-enrolled-while-it-waits](bugs/export-omits-feeder-enrolled-while-it-waits.md): `export windows --step 1min` waited for its last minute to end, and exited 0 without a feeder that was enrolled in that minute.
- [export-omits-undone-feeder](bugs/export-omits-undone-feeder.md): a device was enrolled on a new feeder after the backup.
- [export-panics](bugs/export-panics.md): `export windows` aborted if a feeder was enrolled meanwhile
- [export-short](bugs/export-short.md): `export readings` exited 0 without whole feeders
- [export-stays-with-blind-aggregator](bugs/export-stays-with-blind-aggregator.md): One aggregator was cut from the gateways, and the other was well.
- [export-stays-with-unreached-gateway](bugs/export-stays-with-unreached-gateway.md): One gateway was cut from the aggregators only.
- [export-stops-short-of-to](bugs/export-stops-short-of-to.md): With `--to` 10 s ahead, two adjoining exports exited 0, and had 51 of 100 windows.
- [exports-side-by-side-fail](bugs/exports-side-by-side-fail.md): Of 65 exports that ran 13 at a time, 9 to 19 exited 2 at once, since an aggregator serves two rosters at a time.
- [failed-check-hides-missing-object](bugs/failed-check-hides-missing-object.md): an object was missing, and the store answered 503 just after `rebuild` had said `Start all nodes`.
- [failed-order-forgotten](bugs/failed-order-forgotten.md): the console dropped NOT CONFIRMED at a reload, took an emergency stop for a disarming, and showed nothing when the token had ended while the dialog was open.
- [failed-rebuild-forms-empty-cluster](bugs/failed-rebuild-forms-empty-cluster.md): A failed rebuild let the coordinators form an empty cluster
- [failed-rotate-takes-next-step](bugs/failed-rotate-takes-next-step.md): Run `rotate links` with its output on a full disk.
- [failed-rotation-skips-a-step](bugs/failed-rotation-skips-a-step.md): after a `rotate command` that failed, the retry took step 2, and devices refused every command.
- [failover-drops-relief-of-unheard](bugs/failover-drops-relief-of-unheard.md): It is probably a regression: 0.5.0 was right in three runs of three.
- [failover-forgets-slow-meters](bugs/failover-forgets-slow-meters.md): Six chargers draw 42 kW, and publish together every 6 s.
- [false-ffr-holds](bugs/false-ffr-holds.md): 24 of 40 meters read 49.5 Hz for one second, which fires FFR.
- [false-health](bugs/false-health.md): with two of three coordinators and a relay dead, all three showed as up, the survivor as leader, and neither `NoRaftLeader` nor `NodeDown` could fire.
- [false-loss](bugs/false-loss.md): BOTH COPIES LOST stayed for good with nothing lost: after a restore, after gateways had started without their disks, and when two disks went within 1.4 s.
- [far-nodes-tell-no-time](bugs/far-nodes-tell-no-time.md): restarted coordinators whose round trips to every relay and surviving node took over 100 ms ignored them all, and their time stayed tentative.
- [fast-devices-shorten-current-window](bugs/fast-devices-shorten-current-window.md): with devices that report every 25 ms, about every second current window had 14 to 80% of the true `power_w`, at coverage 1.
- [fast-meters-outvote-median](bugs/fast-meters-outvote-median.md): 6 of 40 meters were stuck at 45 Hz and reported every 25 ms.
- [fast-meters-short-unmarked](bugs/fast-meters-short-unmarked.md): 20 devices of 1 kW reported every 25 ms over a link that lost 40% for 8 s.
- [fast-meters-take-carried-weight](bugs/fast-meters-take-carried-weight.md): A regression from carried readings.
- [feeder-under-its-limit-is-curtailed](bugs/feeder-under-its-limit-is-curtailed.md): a feeder at a steady 80% of its limit was curtailed for good, because one of its 25 homes charged a car.
- [fetched-megawatts-stay-short](bugs/fetched-megawatts-stay-short.md): Both showed in the aggregator's seeded world.
- [few-full-stores-count-as-empty](bugs/few-full-stores-count-as-empty.md): 8 batteries of 3 kW hold 10 kWh each, and 32 hold 100 Wh.
- [few-meters-keep-ended-activation](bugs/few-meters-keep-ended-activation.md): All three regions went on commanding the old activation for 1.1 s, which the judge counted as 7 false activations.
- [few-powered-relay-loss-late](bugs/few-powered-relay-loss-late.md): a step took 398 ms when one relay died 0.5 s after the other had returned, while 14,000 of 16,000 devices were off.
- [ffr-counts-as-missed](bugs/ffr-counts-as-missed.md): A fifth of the fleet are heat pumps.
- [ffr-fires-twice](bugs/ffr-fires-twice.md): FFR fires, holds and lets go, while the frequency stays at 49.55 Hz.
- [files-of-cut-off-majority-lost-after-restore](bugs/files-of-cut-off-majority-lost-after-restore.md): two coordinators and two gateways of one site were only cut off, and the operator restored the rest.
- [final-before-late-commit](bugs/final-before-late-commit.md): After a pause of 630 to 650 s, `final` windows lacked readings that were acked a moment later
- [final-counted-from-one-of-two-logs](bugs/final-counted-from-one-of-two-logs.md): the link between the only two gateways was cut until their readings had passed the horizon.
- [final-counts-readings-of-a-lost-disk](bugs/final-counts-readings-of-a-lost-disk.md): after a power cut of 12 minutes, an owner whose log ended in unacked readings came back first and was counted.
- [final-late-after-pause](bugs/final-late-after-pause.md): After a gateway's pause, windows stayed open for up to 10 more minutes
- [final-median-differs](bugs/final-median-differs.md): with widely spread meters and wiped aggregators, `median_hz` of `final` windows differed between two reads, once by 46 mHz.
- [final-too-soon](bugs/final-too-soon.md): `final` windows lacked acked readings, or were revised
- [final-window-changes-after-cut](bugs/final-window-changes-after-cut.md): two coordinators and an aggregator were cut off from the rest, and two devices were enrolled through them.
- [final-window-changes-after-withdrawn-loss](bugs/final-window-changes-after-withdrawn-loss.md): both copies of a final period's files went missing, and a removed gateway came back with unacked readings of that time.
- [final-windows-lack-unreachable-holders-readings](bugs/final-windows-lack-unreachable-holders-readings.md): a former owner reached the coordinators and no gateway for 11 minutes.
- [final-with-old-roster](bugs/final-with-old-roster.md): a tester of the core promises cut an aggregator off from the coordinators, and enrolled two devices on a feeder of one.
- [final-without-new-feeder](bugs/final-without-new-feeder.md): an aggregator got the coordinators' streams but not their datagrams while a feeder was enrolled.
- [first-few-meters-fire-ffr](bugs/first-few-meters-fire-ffr.md): A region of 60 devices has sold 90 kW of FFR.
- [fleet-activation-of-some-regions](bugs/fleet-activation-of-some-regions.md): the console's chart of the fleet's activation was the mean of only those regions whose commands it had.
- [follower-doubles-forced-move](bugs/follower-doubles-forced-move.md): both gateways of a feeder were cut off for 20 s, and 5 devices were moved with `--force`.
- [follower-forgets-undone-feeder](bugs/follower-forgets-undone-feeder.md): A restore without the gateways' disks undid a new region while a follower was stopped.
- [follower-gives-up-at-start](bugs/follower-gives-up-at-start.md): A follower that was started during an outage of 45 s exited 2.
- [follower-hides-late-doubt-of-dates](bugs/follower-hides-late-doubt-of-dates.md): The manual then listed it as a limit.
- [follower-hides-wrong-dates](bugs/follower-hides-wrong-dates.md): The clocks were set back in a blackout.
- [follower-names-wrong-device](bugs/follower-names-wrong-device.md): A follower outlived two restores.
- [follower-refuses-the-present](bugs/follower-refuses-the-present.md): a follower was started with the `Cluster-Time` of a reply as its `--from`.
- [follower-skips-damaged-block](bugs/follower-skips-damaged-block.md): A follower read hours whose 200 ms windows retention had deleted, over 8 Mbit/s and 100 ms.
- [follower-stalls-behind-proxy](bugs/follower-stalls-behind-proxy.md): Behind nginx with its default limits, a follower of 2,400 feeders got 414, delivered nothing and kept waiting.
- [follower-stays-with-blind-aggregator](bugs/follower-stays-with-blind-aggregator.md): One aggregator was cut from the gateways, and the other was well.
- [forced-charge-bans-battery](bugs/forced-charge-bans-battery.md): It is older than the fix for bans-full-battery, which leaves it out.
- [forced-enrolment-unguards-the-next](bugs/forced-enrolment-unguards-the-next.md): It remained of archived-readings-go-to-new-device.
- [forced-move-blocks-hour](bugs/forced-move-blocks-hour.md): both gateways of a feeder were cut off for 20 s, and 5 devices were moved with `--force`.
- [forced-move-counts-twice](bugs/forced-move-counts-twice.md): It is what was left of old-roster-acks.
- [forced-removal-leaves-copies-in-one-site](bugs/forced-removal-leaves-copies-in-one-site.md): a running gateway was removed with `--force` while its neighbour in the site was down.
- [forced-removal-skips-copying](bugs/forced-removal-skips-copying.md): `node remove --force`, as the refusal of a last site's drain advises, removed a running gateway before its files were copied.
- [forced-resume-hides-undone-revocation](bugs/forced-resume-hides-undone-revocation.md): after a restore, `status` said that only one gateway had the newest roster, and asked for `resume --force`.
- [foreign-disk-expires-history](bugs/foreign-disk-expires-history.md): One gateway on another cluster's disk could have the whole history deleted
- [form-changes-numbers](bugs/form-changes-numbers.md): `0,01` MW was dispatched as 1 MW, and `−0.5` as +0.5.
- [former-owners-acks-short-unmarked](bugs/former-owners-acks-short-unmarked.md): after a move, a few windows lacked acked readings and were not `stale`, for as long as the new owner could not compare with its copy.
- [founders-wait-for-time](bugs/founders-wait-for-time.md): founders that restarted before the cluster was formed never got a time, and so never formed it.
- [frozen-loads-inflate-dispatch](bugs/frozen-loads-inflate-dispatch.md): the controllers lost their loads just as a dispatch rose from 20.4 to 30 kW.
- [full-conntrack-darkens-feeders](bugs/full-conntrack-darkens-feeders.md): One gateway's machine drops new flows, because its table of connections is full, and another gateway dies.
- [full-disk-agent-offers-reserve](bugs/full-disk-agent-offers-reserve.md): The agent's disk is full when its first order comes.
- [full-disk-counts-as-survivor](bugs/full-disk-counts-as-survivor.md): three sites have a gateway each, and one disk is full.
- [full-disk-gives-twin-second-reading](bugs/full-disk-gives-twin-second-reading.md): It has not been shown on real processes.
- [full-disk-keeps-feeders](bugs/full-disk-keeps-feeders.md): a new gateway's disk fills between its start and `node add`.
- [full-disk-leaves-half-line](bugs/full-disk-leaves-half-line.md): With `--out - >> file`, a full disk left half a line.
- [full-disk-passes-wait](bugs/full-disk-passes-wait.md): One of three gateways has a full disk, and is restarted.
- [full-disk-trims-only-copy-in-its-site](bugs/full-disk-trims-only-copy-in-its-site.md): a gateway with a full disk was alone in its site.
- [full-disks-add-to-final-windows](bugs/full-disks-add-to-final-windows.md): a feeder's two gateways had full disks for 12 minutes.
- [full-disks-block-emergency-stop](bugs/full-disks-block-emergency-stop.md): with two of three coordinators' disks full, `emergency-stop` was not confirmed, and the fleet went on giving 90 kW.
- [full-gateway-never-gets-room](bugs/full-gateway-never-gets-room.md): a gateway that was alone in its site, and whose log had filled its disk, stayed failed.
- [full-relay-links](bugs/full-relay-links.md): The known issue, on one machine.
- [gain-carries-over-to-other-direction](bugs/gain-carries-over-to-other-direction.md): 30 batteries discharge with 68% of what they claim, and charge with all of it.
- [gateway-move-forgets-offline-load](bugs/gateway-move-forgets-offline-load.md): a site that draws 12 kW went offline, on a feeder of 20 kW that a setpoint held at 97%.
- [gateway-restart-forgets-deaf-devices](bugs/gateway-restart-forgets-deaf-devices.md): a third of a region's batteries got no commands, and the others made up for them.
- [giant-feeder-offline-pauses-control](bugs/giant-feeder-offline-pauses-control.md): when a feeder with 8,500 of a region's 9,000 devices goes offline, the other 500 get no frequency response for over 2 s.
- [gone-car-curtails-neighbours](bugs/gone-car-curtails-neighbours.md): Two of four cars left, and their chargers then sent only energy.
- [good-copy-deleted](bugs/good-copy-deleted.md): a gateway returned with 100 rotten files after they had been copied again, and a good copy of each was deleted.
- [growing-headroom-overshoots-dispatch](bugs/growing-headroom-overshoots-dispatch.md): a curtailed park's output rose from 60 to 90 kW early in a dispatch.
- [growing-headroom-overshoots-relief](bugs/growing-headroom-overshoots-relief.md): ten inverters' output doubled, and their relieved feeder fell to 28 to 42% of its limit for up to 2.2 s, at 9 of 12 rises.
- [half-replayed-log-trusts-wall-clocks](bugs/half-replayed-log-trusts-wall-clocks.md): After a blackout, a young cluster could trust the wall clocks without asking its devices
- [handover-leaves-window-short](bugs/handover-leaves-window-short.md): a feeder's owner was restarted in good order.
- [handover-slips](bugs/handover-slips.md): in seed 1017976 a change of frequency went out 51 ms late, from a successor.
- [healed-site-halves-feeder](bugs/healed-site-halves-feeder.md): A setpoint holds a feeder at its limit.
- [healthy-aggregator-takes-no-stop](bugs/healthy-aggregator-takes-no-stop.md): An aggregator that reached every node but the coordinators answered `/healthz` with 200.
- [held-dispatch-replaces-setpoint](bugs/held-dispatch-replaces-setpoint.md): a dispatch, a clearing or a manual setpoint with `Given-At` replaced an order that was decided a second later.
- [held-enrolment-undoes-revocation](bugs/held-enrolment-undoes-revocation.md): a file that `enrol` has sent is held up on its way.
- [held-order-outlasts-its-end](bugs/held-order-outlasts-its-end.md): In a drill whose frequency crosses over as the holds end, 14 and 35 of 12,000 devices went the wrong way for up to 388 ms.
- [held-setpoint-overrides-later-dispatch](bugs/held-setpoint-overrides-later-dispatch.md): a manual setpoint with `Given-At` was held up.
- [held-setpoint-replaces-newer](bugs/held-setpoint-replaces-newer.md): a held-up +50 kW replaced a -50 kW that was decided 4 s later.
- [hertz-hides-power](bugs/hertz-hides-power.md): A frequency in `Hertz` had every message refused, so there was no reading.
- [history-holes-unmarked](bugs/history-holes-unmarked.md): Holes in history looked as if the cluster had been off
- [history-slow-to-return](bugs/history-slow-to-return.md): History came back slowly
- [horizon-edge-stale](bugs/horizon-edge-stale.md): Windows at the horizon stayed `stale` after the fault had ended
- [hour-span-read-as-offset](bugs/hour-span-read-as-offset.md): a schedule's row from `2027-01-11 08-09`, or `2027-01-11 0800-0900`, is taken without a word.
- [huge-count-overflows](bugs/huge-count-overflows.md): - Showed: a history file whose header claims over 2⁵⁴ readings, under a valid checksum, panicked a debug build at its start.
- [hung-disk-keeps-feeders](bugs/hung-disk-keeps-feeders.md): a new gateway's fsyncs begin to hang between its start and `node add`.
- [hung-disk-passes-wait](bugs/hung-disk-passes-wait.md): One of three gateways has had no fsync return for 30 s.
- [hung-lookups-block-battery](bugs/hung-lookups-block-battery.md): The name server of twenty inverters went silent.
- [hung-tunnel](bugs/hung-tunnel.md): The home's UDP is blocked, and the cluster has two tunnels.
- [hung-up-write-ends-readings](bugs/hung-up-write-ends-readings.md): A dongle allows only reads, and hangs up at each write.
- [idle-callers-fail-health](bugs/idle-callers-fail-health.md): beside 200 silent connections, `--health` answered 0 of 6 probes within 3 s, after which Kubernetes restarts a container.
- [idle-callers-lock-out-control-room](bugs/idle-callers-lock-out-control-room.md): one address without a certificate held 1,000 silent connections to the station.
- [idle-charger](bugs/idle-charger.md): An MQTT charger of 11 kW has no car, and draws 0 W.
- [ignored-parameters](bugs/ignored-parameters.md): `resume?region=1` resumed every region, and `?dry_run=true` was carried out.
- [ignored-schedule-columns](bugs/ignored-schedule-columns.md): columns named `trigger`, `hold` or `duration_min` were dropped without a word, and FFR was booked with the defaults.
- [ignores-power-settings](bugs/ignores-power-settings.md): Model 702 has ratings of 5000 W.
- [ignoring-charger-returns-to-reserve](bugs/ignoring-charger-returns-to-reserve.md): A charger that ignored limits offered 6,900 W again within 35 s of a reconnect.
- [impossible-power-is-saved](bugs/impossible-power-is-saved.md): 65,535 W beside 16 A were saved, and the neighbours were cut to 6 A.
- [init-again-keeps-first-addresses](bugs/init-again-keeps-first-addresses.md): the cluster file was corrected and `init` run again before any node had started.
- [init-forgets-changed-files](bugs/init-forgets-changed-files.md): Replace the archive's access key.
- [init-takes-mistyped-archive](bugs/init-takes-mistyped-archive.md): `init` took a mistyped archive `url` for a running cluster without a word.
- [init-takes-what-node-add-refuses](bugs/init-takes-what-node-add-refuses.md): `init` took nine coordinators, or a site of 70 bytes, and `node add` then refused.
- [install-forms-second-cluster](bugs/install-forms-second-cluster.md): after the loss of all machines, `deploy/machines install` with the saved `admin/` formed an empty cluster.
- [install-replaces-linked-folder](bugs/install-replaces-linked-folder.md): `/etc/nordlicht` was a link to another disk.
- [island-collapse-blinds-region](bugs/island-collapse-blinds-region.md): A feeder with 60 of a region's 100 meters became an island, was at 49 Hz for 3 s, and went dark.
- [judge-misses-slow-takeover](bugs/judge-misses-slow-takeover.md): The report stated a longest takeover of 484 ms.
- [judges-blind](bugs/judges-blind.md): The unit tests were not run against the old judge.
- [judges-false-alarms](bugs/judges-false-alarms.md): Four kinds of sound drill were called unsafe, by `nordlicht check`, by `audit/check` or by both.
- [keeps-busy-answer](bugs/keeps-busy-answer.md): One "busy" during the scan left a battery unsteered, or made it a solar inverter, until a reconnect.
- [keeps-old-rating](bugs/keeps-old-rating.md): `WChaMax` rose from 2,000 to 6,000 W, and the battery drew three times its order.
- [known-liars-reverse-activation](bugs/known-liars-reverse-activation.md): The grid was at 49.8 Hz, and 25 of 100 meters kept saying 50.09.
- [lagging-power-drops-limit](bugs/lagging-power-drops-limit.md): A meter gave the mean power of 2 s beside the current of the moment.
- [large-enrolment-ends-control](bugs/large-enrolment-ends-control.md): 60 batteries give a dispatch of 100 kW.
- [large-stream-lifts-marks-too-slowly](bugs/large-stream-lifts-marks-too-slowly.md): a client streamed the 2,000 feeders of one region, and its aggregator was cut off from the gateways for 100 s.
- [large-table-stops-acks](bugs/large-table-stops-acks.md): 6.6 million devices are enrolled on one feeder, and every second one is revoked.
- [last-stray-leaves-final-windows-short](bugs/last-stray-leaves-final-windows-short.md): a cut-off pair went on acking beside a restored cluster.
- [lasting-admin-token](bugs/lasting-admin-token.md): `status --dir` presented an analyst's token and `disarm --dir` an admin's, and neither expired.
- [late-disk-drops-memos](bugs/late-disk-drops-memos.md): both gateways ran without their disks while an admin's token was revoked.
- [late-gateways-push-past-limit](bugs/late-gateways-push-past-limit.md): after a power cut, the gateways return 5 s after the other servers.
- [late-mount-after-restore-is-refused](bugs/late-mount-after-restore-is-refused.md): both gateways move to new disks after a backup, and their old folders stay under the mounts.
- [late-mount-in-roll-loses-readings](bugs/late-mount-in-roll-loses-readings.md): two gateways of three were upgraded from 0.5.1.
- [late-mount-overwrites-log](bugs/late-mount-overwrites-log.md): A disk that was mounted late had its log overwritten
- [late-pair-doubles-undone-move](bugs/late-pair-doubles-undone-move.md): a restore undid a move, and the new feeder's gateways started only after they had counted as down.
- [late-read-back](bugs/late-read-back.md): An inverter obeys writes at once, but shows them to reads 0.5 s later.
- [late-reader-blames-stream](bugs/late-reader-blames-stream.md): On starved cores, `short` broke in the plans `roster`, `split` and `coordinators`.
- [late-simulator-judged-wrong-way](bugs/late-simulator-judged-wrong-way.md): a void drill was judged not safe for `wrong_way`, though no device had acted wrongly.
- [late-voters-overshoot-dispatch](bugs/late-voters-overshoot-dispatch.md): 40 of 100 batteries had uplinks of 200 ms, and both aggregators died.
- [late-votes-keep-ended-activation](bugs/late-votes-keep-ended-activation.md): Each had one command with the old activation, signed 302, 422 and 453 ms after the grid was back at 50 Hz.
- [later-format-not-refused](bugs/later-format-not-refused.md): A node opened a folder of a later format
- [level-copy-keeps-windows-stale](bugs/level-copy-keeps-windows-stale.md): in seed 5062, a cluster with a past had both gateways' disks fail and return.
- [limit-counts-heads-not-watts](bugs/limit-counts-heads-not-watts.md): It came with that of limit-counts-on-relief-that-is-not-given, and was never released.
- [limit-counts-on-relief-that-is-not-given](bugs/limit-counts-on-relief-that-is-not-given.md): Tests: `tests/steering/mishaps.rs`, `and_pass_no_limit_when_the_frequency_takes_them_from_one_to_the_other`, …
- [limit-curtails-after-blips](bugs/limit-curtails-after-blips.md): half of a limited feeder's devices lost their links for 0.6 s, every 2 s.
- [limit-curtails-overruling-feeder](bugs/limit-curtails-overruling-feeder.md): an overloaded feeder had stuck meters.
- [limit-dropped](bugs/limit-dropped.md): Relief ended for devices that overrule, at a controller's return home, without an aggregator, and when under a tenth of a feeder was heard.
- [limit-lost-with-offline-devices](bugs/limit-lost-with-offline-devices.md): when 40% of a limited feeder's devices lost their links and reverted, it stayed at 128% of its limit.
- [limit-misses-late-large-device](bugs/limit-misses-late-large-device.md): It came with that of feeder-under-its-limit-is-curtailed, and was never released.
- [limit-overloads-feeder-with-few-running](bugs/limit-overloads-feeder-with-few-running.md): It came with that of limit-lost-with-offline-devices, and was never released.
- [limit-overrides-owners-pause](bugs/limit-overrides-owners-pause.md): The owner's schedule dropped to 0 A during an order.
- [limit-passed-after-outage](bugs/limit-passed-after-outage.md): A model of outages then showed the other rows.
- [limit-rings-on-lossy-links](bugs/limit-rings-on-lossy-links.md): It came with that of limit-misses-late-large-device, and was never released.
- [limit-rings-with-offline-devices](bugs/limit-rings-with-offline-devices.md): It came with that of limit-lost-with-offline-devices, and was never released.
- [limit-rings](bugs/limit-rings.md): A feeder of chargers swung between 68% and 112% of its limit for good.
- [limit-set-during-order-erased](bugs/limit-set-during-order-erased.md): The fix of standing-limit-erased leaves it.
- [limit-settles-too-low](bugs/limit-settles-too-low.md): a limited feeder of chargers settled at 88 to 92% of its limit.
- [limit-switches-to-three-phases](bugs/limit-switches-to-three-phases.md): A car at 3,680 W on one phase was ordered to 2,530 W, and drew up to 10,485 W.
- [limit-takes-dip-for-headroom](bugs/limit-takes-dip-for-headroom.md): It came with that of limit-counts-on-relief-that-is-not-given, and was never released.
- [limit-takes-stale-loads](bugs/limit-takes-stale-loads.md): One aggregator that lagged by 3 s swung a feeder between -33% and 218% of its limit.
- [limit-winds-up-while-disarmed](bugs/limit-winds-up-while-disarmed.md): a feeder at 125% of its limit in a disarmed region fed in 142% of it when the region was armed.
- [list-out-of-order-panics](bugs/list-out-of-order-panics.md): A list whose files overlap made `rebuild` panic
- [listed-files-count-too-many](bugs/listed-files-count-too-many.md): after a corrupt disk, the listed files add up to 1,278 readings where 1,200 exist.
- [lone-device-stays-unsubscribed](bugs/lone-device-stays-unsubscribed.md): both relays restarted at 10 s, and one died at 16 s.
- [loop-estimate-omits-a-hop](bugs/loop-estimate-omits-a-hop.md): the estimate was 51 ms for a loop of 141.
- [loop-slow-never-ends](bugs/loop-slow-never-ends.md): `LoopSlow` fired for minutes after slow links had recovered, and for good after a paused relay had lost its feeders.
- [loops-ring-with-dead-time](bugs/loops-ring-with-dead-time.md): with batteries that act 0.7 to 1.5 s after an order, a limited feeder swung between -188% and 383% of its limit for good, and a dispatch between 72% and 136%.
- [loose-bursts-end-carrying](bugs/loose-bursts-end-carrying.md): A remainder of bursts-end-carrying.
- [loss-names-sound-time](bugs/loss-names-sound-time.md): the same two blocks, 15 s apart, are damaged in both logs.
- [loss-stays-after-node-add](bugs/loss-stays-after-node-add.md): A removed gateway that was added again with its disk didn't withdraw the loss of its log
- [loss-stays-under-retention](bugs/loss-stays-under-retention.md): With retention set, a loss stayed for good after the disks were mounted again
- [lost-bundle-moves-median](bugs/lost-bundle-moves-median.md): 20 sound meters reported every 25 ms, and 2 were stuck at 45 Hz.
- [lost-commands-keep-lease](bugs/lost-commands-keep-lease.md): A controller's packets of over 200 bytes were lost.
- [lost-count-lowers-quorum](bugs/lost-count-lowers-quorum.md): It is what new-controller-lowers-quorum had left, by reading.
- [lost-detour-strands-backlog](bugs/lost-detour-strands-backlog.md): a device on its newest seat got verdict 5 for its older readings, and then reached no relay for 40 s.
- [lost-loads-forget-offline-load](bugs/lost-loads-forget-offline-load.md): a site of 12 kW was offline on a feeder of 20 kW.
- [lost-loads-move-no-feeder](bugs/lost-loads-move-no-feeder.md): one of three gateways lost its UDP to the aggregators, while its TCP got through.
- [lost-log-keeps-period-unfinal](bugs/lost-log-keeps-period-unfinal.md): both of a feeder's logs were lost.
- [lost-release-becomes-baseline](bugs/lost-release-becomes-baseline.md): an MQTT battery with `timer_s = 60` is ordered to give 2,000 W, and loses its broker for 4 s.
- [lost-report-hides-outsized-park](bugs/lost-report-hides-outsized-park.md): It remains of lowered-limit-hides-large-device.
- [lowered-limit-hides-large-device](bugs/lowered-limit-hides-large-device.md): A solar park feeds in 300 kW beside 19 homes, and reports that truly.
- [lowered-limit-ignored-without-loads](bugs/lowered-limit-ignored-without-loads.md): It is fixed for a holder that has had a load of the feeder, and open for one that has not.
- [lowered-schedule-lifts-limit](bugs/lowered-schedule-lifts-limit.md): Three cars of 16 A were held within a feeder's 25 kW.
- [made-up-loss-stays](bugs/made-up-loss-stays.md): in a test, the loss of a sealed file stayed although a supplement had all its readings.
- [made-up-power-counts-as-missed](bugs/made-up-power-counts-as-missed.md): 50 kW of FCR-N are due in full.
- [many-undone-moves-double-readings](bugs/many-undone-moves-double-readings.md): a restore undid the moves of over 16,384 devices, within 10 minutes of the stop.
- [many-undone-moves-refuse-backlogs](bugs/many-undone-moves-refuse-backlogs.md): It is the price of the fix of many-undone-moves-double-readings, and a second reader of that fix named it as a bug.
- [median-below-every-reading](bugs/median-below-every-reading.md): a window's median was 49.696 Hz, and its lowest reading 49.697.
- [megawatts-lost](bugs/megawatts-lost.md): An owner that was cut off kept 0 MW for good, and megawatts died with both owners
- [memo-brings-back-endless-loss](bugs/memo-brings-back-endless-loss.md): after a restore at a tentative time that named a loss, a gateway's restart added that loss again, with no end.
- [memo-of-rolled-back-start-wins](bugs/memo-of-rolled-back-start-wins.md): a rollback was noticed late.
- [mended-holes-told-again](bugs/mended-holes-told-again.md): in a test of one gateway.
- [mending-not-retried-after-read-errors](bugs/mending-not-retried-after-read-errors.md): A copy that could not be read during mending was not tried again
- [mending-overwrites-unreadable-copy](bugs/mending-overwrites-unreadable-copy.md): Mending replaced a sound copy that could not be read for a moment with a damaged one
- [met-dispatch-called-missed](bugs/met-dispatch-called-missed.md): The same region, but the two batteries have 10 kW each, and follow.
- [minute-scales-up-megawatts](bugs/minute-scales-up-megawatts.md): devices give 30 kW, and all servers stop in order 4.5 s before a minute ends.
- [misled-aggregator-lets-old-resume-undo-stop](bugs/misled-aggregator-lets-old-resume-undo-stop.md): an aggregator restarted while what it sent to the other servers took 0.4 s.
- [misled-aggregator-lets-order-be-overtaken](bugs/misled-aggregator-lets-order-be-overtaken.md): The manual then listed it as a limit.
- [misled-aggregator-shows-short-windows](bugs/misled-aggregator-shows-short-windows.md): an aggregator restarted while what it got from the other servers took 0.4 s.
- [misled-coordinator-lets-old-resume-undo-stop](bugs/misled-coordinator-lets-old-resume-undo-stop.md): Cause: a coordinator that starts while the others' messages reach it late is up to 250 ms behind.
- [misled-gateway-shows-short-windows](bugs/misled-gateway-shows-short-windows.md): a gateway restarted while what it sent to the other servers took 0.4 s.
- [missed-stop-unmarked](bugs/missed-stop-unmarked.md): for 1.9 s after a confirmed stop, an aggregator that was cut off showed the fleet as armed, with `settings_stale: false`.
- [missed-token-rotations-lock-node](bugs/missed-token-rotations-lock-node.md): The fix of repeated-token-rotation-blocks-stop had left it.
- [mistyped-row-between-quotes](bugs/mistyped-row-between-quotes.md): an enrolment passed over the row `2,O,south"` in silence, when the row above had left a quotation mark open.
- [mixed-intervals](bugs/mixed-intervals.md): Readings of two intervals counted one device nearly twice
- [mixed-outages-misjudge-demand](bugs/mixed-outages-misjudge-demand.md): a feeder has four unlike sites, each with up to 40% of its limit.
- [morning-span-read-as-offset](bugs/morning-span-read-as-offset.md): a schedule's row from `2027-01-11T08:00-08:15` is booked from 16:15 UTC, without a word.
- [mounted-disk-forms-no-cluster](bugs/mounted-disk-forms-no-cluster.md): empty disks were mounted at the coordinators' data folders, as the manual allows.
- [move-curtails-beside-unacked](bugs/move-curtails-beside-unacked.md): four of a feeder's 20 batteries reach only their relays.
- [move-dips-dispatch-beside-off-devices](bugs/move-dips-dispatch-beside-off-devices.md): 8 of a region's 24 running devices were moved during a dispatch.
- [move-hides-unseen-load](bugs/move-hides-unseen-load.md): It came with the fix of replaced-devices-curtail-feeder.
- [move-into-vacated-seats-overloads-feeder](bugs/move-into-vacated-seats-overloads-feeder.md): one file moved 15 devices off a limited feeder, and 15 onto it that reached no gateway.
- [moved-backlog-waits-for-a-coordinator](bugs/moved-backlog-waits-for-a-coordinator.md): devices reached no gateway for a while, and were moved meanwhile.
- [moved-coordinators-strand-restarts](bugs/moved-coordinators-strand-restarts.md): all coordinators got new addresses by the guide.
- [moved-coordinators-wedge](bugs/moved-coordinators-wedge.md): coordinators at new addresses never found each other after a restart or a restore.
- [moved-device-called-revoked](bugs/moved-device-called-revoked.md): for about 100 ms of each move, `/v1/devices/{id}` calls a running device `revoked`, and gives it an `enrolled_until`.
- [moved-device-pushes-uncounted](bugs/moved-device-pushes-uncounted.md): a relay ended a moved device's claim on its old feeder when it welcomed it to the new one.
- [moved-device-refused](bugs/moved-device-refused.md): Valid readings were refused around a move
- [moved-devices-change-keys-twice](bugs/moved-devices-change-keys-twice.md): in step 2 of `rotate devices`, 5 of 10 devices changed their keys and were then moved to another feeder.
- [moved-devices-curtail-old-feeder](bugs/moved-devices-curtail-old-feeder.md): 30 of a feeder's 40 homes were moved.
- [moved-devices-overload-new-feeder](bugs/moved-devices-overload-new-feeder.md): 15 batteries that reached their relays and no gateway were moved to a feeder of 10.
- [moved-devices-stay-in-quorum](bugs/moved-devices-stay-in-quorum.md): It is what revoked-devices-stay-in-quorum has left.
- [moved-home-passes-for-unmounted](bugs/moved-home-passes-for-unmounted.md): by reading, a gateway whose folders had been renamed took its mounted disk for absent, and ran beside it until somebody deleted the note.
- [moved-off-devices-leave-quorum](bugs/moved-off-devices-leave-quorum.md): 34 of a region's 40 running devices are off, and are moved to its other feeder.
- [moved-refusals-never-shown](bugs/moved-refusals-never-shown.md): a device was moved, and went on sending under its old seat.
- [moved-relays-strand-devices](bugs/moved-relays-strand-devices.md): Restore a cluster with five relays on new machines.
- [moved-voters-overload-feeder](bugs/moved-voters-overload-feeder.md): 25 batteries are moved to a limited feeder that has one.
- [mute-relay-counts-as-survivor](bugs/mute-relay-counts-as-survivor.md): It is fixed where the relay's own machine refuses the datagrams, and open where they are dropped further on.
- [mute-relay-loses-renewals](bugs/mute-relay-loses-renewals.md): beside a relay that reaches its controller and no device, direct devices lost every other renewal until hellos had told the other relay.
- [named-month-refused](bugs/named-month-refused.md): `schedule load` refuses a file whose dates are written as `15 Jan 2027`.
- [nearly-dark-feeder-outvotes](bugs/nearly-dark-feeder-outvotes.md): one live meter on a feeder of 1,000 made a fifth of all steps take over 300 ms.
- [nearly-full-batteries-double-dispatch](bugs/nearly-full-batteries-double-dispatch.md): half of the batteries reported a charge of 15 fifteenths, and truly had their headroom.
- [needless-restore-stop](bugs/needless-restore-stop.md): one moved folder and one slow coordinator stopped the fleet, and one restore was entered up to three times.
- [new-controller-drops-tickets](bugs/new-controller-drops-tickets.md): It was new in 0.5, which brought tickets.
- [new-controller-lowers-quorum](bugs/new-controller-lowers-quorum.md): 34 of 40 devices go off, and commands end, as they should with under 16 meters.
- [new-coordinator-gaps-command-log](bugs/new-coordinator-gaps-command-log.md): Add a coordinator while the standby controller is down.
- [new-feeder-dips-dispatch](bugs/new-feeder-dips-dispatch.md): 40 batteries gave a dispatch of 60 kW, and a new feeder was enrolled with 40 devices that were still off.
- [new-feeders-drop-devices](bugs/new-feeders-drop-devices.md): 60 feeders were enrolled in a region, one file each, about two a second.
- [new-home-address-strands-agent](bugs/new-home-address-strands-agent.md): A home's router got a new address, and the agent was silent after 150 s, until it restarted.
- [new-leader-lacks-memos](bugs/new-leader-lacks-memos.md): a cluster of 0.5.0 was restored and resumed, and one device was enrolled during its upgrade.
- [new-link-gets-old-confirmation](bugs/new-link-gets-old-confirmation.md): a control room sends +0.05 MW by IEC 104 while the aggregators are paused for a second.
- [new-owner-sends-unmatched-summary](bugs/new-owner-sends-unmatched-summary.md): in the plan `handovers` with seed 10223, devices could not match 665 summaries, among 247,094 readings.
- [new-port-loses-concentrator-seat](bugs/new-port-loses-concentrator-seat.md): after the gateways had been down for 13 s, none of 40 devices behind a concentrator got an ack again.
- [new-region-waives-undone-seats](bugs/new-region-waives-undone-seats.md): two devices were enrolled in a new region after a backup.
- [new-stream-hides-revisions](bugs/new-stream-hides-revisions.md): a client's aggregator died, and the client opened a live stream at another.
- [newcomer-erases-offline-load](bugs/newcomer-erases-offline-load.md): Shown by a tester of the fixes to dispatches and limits.
- [newcomers-overload-beside-lost-link](bugs/newcomers-overload-beside-lost-link.md): It was a cost of restoring the bounds of steering, and a tester of those fixes noted it.
- [next-test-replaces-dispatch](bugs/next-test-replaces-dispatch.md): The next test of `prequalify` replaces an operator's dispatch
- [no-connection-called-no-map](bugs/no-connection-called-no-map.md): A regression of the fix for two-units-one-connection.
- [node-add-acts-twice](bugs/node-add-acts-twice.md): a `node add` that got no answer from the API went to the coordinators under a new id.
- [node-add-needs-an-aggregator](bugs/node-add-needs-an-aggregator.md): after a restore from before both aggregators were replaced, or while the only one changed its address, no order could be given, `node add` included.
- [off-devices-end-limit-of-unheard-feeder](bugs/off-devices-end-limit-of-unheard-feeder.md): a limited feeder reached its relays and no gateway, beside one with 30 devices that were off.
- [offers-idle-inverter](bugs/offers-idle-inverter.md): A battery's inverter is switched off.
- [offline-in-failover-overloads-feeder](bugs/offline-in-failover-overloads-feeder.md): relief held 30 batteries at their feeder's limit.
- [old-catalogue-claims-copies](bugs/old-catalogue-claims-copies.md): An aggregator that heard the gateways and no coordinator counted a copy that had since been moved and deleted.
- [old-cluster-commands-after-restore](bugs/old-cluster-commands-after-restore.md): The manual listed it as a limit.
- [old-copy-under-mount-hides-readings](bugs/old-copy-under-mount-hides-readings.md): both gateways' folders were copied to disks, which were mounted over them.
- [old-cursor-skips-rows](bugs/old-cursor-skips-rows.md): A backup of `.cursor` was unpacked over the present one, and later files were taken away, as the follower advised.
- [old-firmware-alert-never-ends](bugs/old-firmware-alert-never-ends.md): `nordlicht_devices_with_old_firmware` counted revoked, moved and dead devices until the relay restarted, so `OldFirmware` never ended.
- [old-folder-passes-for-refilled](bugs/old-folder-passes-for-refilled.md): It has not been shown on real processes.
- [old-gateway-joins-after-upgrade](bugs/old-gateway-joins-after-upgrade.md): once all nodes had this release, and gateways took carried readings, a gateway or aggregator of 0.5.0 on an empty folder was admitted.
- [old-key-holder-keeps-region](bugs/old-key-holder-keeps-region.md): A controller with an ended command key kept its region
- [old-map-outlives-restore](bugs/old-map-outlives-restore.md): a controller that missed a restore commanded its old setpoint, while `emergency-stop` said Done.
- [old-megawatts-lost](bugs/old-megawatts-lost.md): with both aggregators' disks lost, the readings and windows come back, but commands and megawatts of over a day ago don't, although there is an archive.
- [old-minute-lacks-acked-readings](bugs/old-minute-lacks-acked-readings.md): with no fault, a client asked for `step=1min`, with `to` inside a minute that began over 10 minutes ago, while devices handed in a backlog.
- [old-resume-lifts-restore-stop](bugs/old-resume-lifts-restore-stop.md): a resume from before a restore lifted the restore's stop, and the devices gave 30 kW by a setpoint that had been cleared.
- [old-resume-lifts-stop-after-blackout](bugs/old-resume-lifts-stop-after-blackout.md): a resume with `Given-At` got 503 as the servers died.
- [old-resume-lifts-stop](bugs/old-resume-lifts-stop.md): a Resume that hung at a paused aggregator lifted a later, confirmed stop.
- [old-roster-acks](bugs/old-roster-acks.md): A gateway with an old roster acked and counted revoked and moved devices
- [old-snapshot-passes-for-whole](bugs/old-snapshot-passes-for-whole.md): After a restore, one gateway came back with an old snapshot and its partner was removed.
- [old-stamp-outlasts-restore](bugs/old-stamp-outlasts-restore.md): It is a regression, from the fix of erased-flash-uses-up-stamps.
- [old-starts-reopen-replays](bugs/old-starts-reopen-replays.md): recordings of 16 older starts let a datagram of the running one be replayed 100 times of 100.
- [old-windows-short-after-long-cut](bugs/old-windows-short-after-long-cut.md): a tester of the core promises.
- [one-bit-in-each-copy](bugs/one-bit-in-each-copy.md): one flipped bit in each copy of a file, in different blocks, cost all its readings.
- [one-bit-in-each-log-false-loss](bugs/one-bit-in-each-log-false-loss.md): One bad bit in each of two logs, in different blocks, was a loss for good
- [one-claim-keeps-feeder-overloaded](bugs/one-claim-keeps-feeder-overloaded.md): 20 homes draw 40 kW on a feeder of 30 kW.
- [one-claim-takes-region](bugs/one-claim-takes-region.md): 39 sound batteries of 3 kW on two feeders have sold 50 kW of FCR-N.
- [one-copy-for-long](bugs/one-copy-for-long.md): The manual had listed it as a limit.
- [one-copy-shown-before-loss](bugs/one-copy-shown-before-loss.md): both gateways of a feeder came back from a power cut with torn logs, which had lost acked readings.
- [one-damage-fills-list-of-losses](bugs/one-damage-fills-list-of-losses.md): nine damaged blocks of each feeder, in both logs, made over 20 losses.
- [one-device-feeders-revert-with-one-relay](bugs/one-device-feeders-revert-with-one-relay.md): in a region of 42 feeders with one device each, one relay's death sent every device to its default, until that relay was back or replaced.
- [one-device-takes-all-hellos](bugs/one-device-takes-all-hellos.md): A broken device repeats its hello in 2,000 datagrams a second.
- [one-feeder-cut-from-owner-never-moves](bugs/one-feeder-cut-from-owner-never-moves.md): one feeder's network lost its route to the owner, and reached the copy.
- [one-home-blocks-roll](bugs/one-home-blocks-roll.md): It is a regression, from the fix of wait-ignores-broken-relay-path.
- [one-inverter-counts-twice](bugs/one-inverter-counts-twice.md): an agent's config has two appliances with their own keys, one address and no `unit`, as for two inverters behind one logger, or after a copied table.
- [one-link-stalls-recovery](bugs/one-link-stalls-recovery.md): after a restore, the link between the leader and one gateway of three was dead.
- [one-loss-blocks-hour](bugs/one-loss-blocks-hour.md): One feeder of three had a recorded loss, and all nodes ran.
- [one-phase-saved-as-whole](bugs/one-phase-saved-as-whole.md): Each phase came in an entry of its own, dated 20 ms apart.
- [one-reading-overloads-feeder](bugs/one-reading-overloads-feeder.md): 19 homes draw 38 kW on a feeder of 50 kW, and nothing is ordered.
- [one-relay-paces-for-two](bugs/one-relay-paces-for-two.md): 12,000 direct devices lagged a swing by 104 ms once their other relay was dead.
- [one-slow-battery-ends-following](bugs/one-slow-battery-ends-following.md): 21 batteries give a dispatch in full, beside 30 heat pumps that only report, every 5 s.
- [one-store-hides-empty-fleet](bugs/one-store-hides-empty-fleet.md): 19 batteries have 100 Wh left each.
- [open-dialog-acts-on-newer-order](bugs/open-dialog-acts-on-newer-order.md): End ended a dispatch that was given after its dialog had opened.
- [open-stream-misses-revisions](bugs/open-stream-misses-revisions.md): the aggregators were cut off from the gateways for 90 s, while a backlog of nearly 10 minutes' age was acked.
- [opposite-event-overshoots-dispatch](bugs/opposite-event-overshoots-dispatch.md): batteries charged with 67% of their claim.
- [opposite-event-unlearns-gain](bugs/opposite-event-unlearns-gain.md): batteries gave 70% upwards, and a dispatch of 20 kW had been corrected for that.
- [options-check-always-passes](bugs/options-check-always-passes.md): An aggregator that was cut off answered `OPTIONS /healthz`, as HAProxy asks, with 200.
- [orderly-restart-fails-command-export](bugs/orderly-restart-fails-command-export.md): a tester of this round's fixes.
- [orders-make-windows-stale](bugs/orders-make-windows-stale.md): while an operator gave eight orders a second, one aggregator marked two windows of one gateway's feeders `gateway_unheard`, for about 100 ms.
- [outage-at-rest-interrupts-commands](bugs/outage-at-rest-interrupts-commands.md): 400 of 30,000 meters are left while most members rest.
- [outage-beside-loss-stays-unknown](bugs/outage-beside-loss-stays-unknown.md): 400 ms were lost just before a power cut of 25 minutes.
- [outage-sets-files-aside](bugs/outage-sets-files-aside.md): A disk that came back after an outage was checked before its files counted again
- [outage-stays-unknown](bugs/outage-stays-unknown.md): after a power cut of 12 minutes the servers started 10 s before the devices.
- [outdated-config-splits-restore](bugs/outdated-config-splits-restore.md): three coordinators had grown to five, and the first three kept their old `node.toml`, against the guide.
- [outdated-memo-revives-token](bugs/outdated-memo-revives-token.md): an admin's token was revoked after the backup, while one gateway of three was down.
- [outgoing-block-keeps-device-from-tunnel](bugs/outgoing-block-keeps-device-from-tunnel.md): A battery behind the agent follows a setpoint.
- [outgrown-park-doubles-dispatch](bugs/outgrown-park-doubles-dispatch.md): a park's output rose from 95 to 105 kW, past the default rating.
- [outsider-misjudges-megawatts](bugs/outsider-misjudges-megawatts.md): Two false alarms are fixed, and two findings are not traced.
- [outsized-park-stays-overloaded](bugs/outsized-park-stays-overloaded.md): It came with the fix of wrong-unit-curtails-feeder.
- [outsized-park-waits-for-its-hello](bugs/outsized-park-waits-for-its-hello.md): It remained of lost-report-hides-outsized-park, and was found by reading.
- [own-check-pauses](bugs/own-check-pauses.md): seeds 1034589 and 1087540, in which a device acted the wrong way for just over 300 ms.
- [own-column-is-read](bugs/own-column-is-read.md):  - A schedule's column `# hold_s` with the value 5 makes FFR hold for 5 s instead of 30, without a word.
- [own-setpoint-taken-for-anothers](bugs/own-setpoint-taken-for-anothers.md): A regression from the fix of standing-limit-erased: 0.5.0 passes the case.
- [owners-keep-different-megawatts](bugs/owners-keep-different-megawatts.md): gateways are cut off from the other nodes for 2 s, one at a time.
- [page-by-old-catalogue](bugs/page-by-old-catalogue.md): An old catalogue gave empty pages that were not `stale`
- [page-by-old-roster](bugs/page-by-old-roster.md): a tester of the core promises cut an aggregator and one coordinator off from the other two, and moved a device.
- [pages-short-after-restore](bugs/pages-short-after-restore.md): pages lacked acked readings and were not `stale`: under new coordinators, for devices enrolled or moved since a backup, and for gateways added since.
- [pair-in-one-site-by-choice](bugs/pair-in-one-site-by-choice.md): two disks were full for 1.5 s, one after the other.
- [parted-relays-halve-feeder](bugs/parted-relays-halve-feeder.md): The manual listed it as a limit.
- [partial-median-shown-as-whole](bugs/partial-median-shown-as-whole.md): A remainder of quick-minority-moves-median.
- [passed-cloud-doubles-dispatch](bugs/passed-cloud-doubles-dispatch.md): Four SunSpec solar inverters of 4 kW gave a dispatch of -6.4 kW.
- [pause-in-tick-drops-gateway](bugs/pause-in-tick-drops-gateway.md): Release 0.5.1 has the same code.
- [pause-overloads-gateways](bugs/pause-overloads-gateways.md): Gateways with many feeders stayed overloaded after a pause
- [paused-relay-hands-out-held-list](bugs/paused-relay-hands-out-held-list.md): It remains of skipped-step-ends-control.
- [pinned-pods-are-evicted](bugs/pinned-pods-are-evicted.md): By the manuals of Kubernetes and containerd, a pod was evicted after 300 s of a split or on a filling disk, never saw a late mount, and resolved no Service, …
- [power-cut-forgets-offline-demand](bugs/power-cut-forgets-offline-demand.md): relief holds 30 batteries at their feeder's limit.
- [power-files-unpruned-and-unread](bugs/power-files-unpruned-and-unread.md): Tests: `a_gateway_that_saves_no_more_syncs_its_last_file_and_gives_a_full_disk_their_room` and …
- [prequalify-misjudges-a-gap](bugs/prequalify-misjudges-a-gap.md): That commit lets a test go on without up to 3% of its windows, wherever they lie.
- [prequalify-passes-a-dropout](bugs/prequalify-passes-a-dropout.md): In a rehearsal for FCR-D, the fleet falls to nothing 7 s after its full activation at the ramp to 49.0 Hz, and stays there for 10 s.
- [prequalify-plays-too-few-sines](bugs/prequalify-plays-too-few-sines.md): With the full hold of 300 s, the sines of 70, 90 and 150 s have 4, 3 and 2 measured cycles.
- [preview-hides-change-of-power](bugs/preview-hides-change-of-power.md): a sale cut a dispatch from 100 to 20 kW, and clearing a band freed a stream from 20 to 120 kW.
- [preview-misses-overload](bugs/preview-misses-overload.md): under a dispatch, a disarming's preview warned of `OVERLOAD` on the feeder that would fall to 0%, and not of the one that went to 120%.
- [prompt-inverters-overshoot-relief](bugs/prompt-inverters-overshoot-relief.md): loads that stated a wait of 1.8 s relieved a feeder, beside prompt inverters that had no part in it.
- [proxy-refusal-ends-stop](bugs/proxy-refusal-ends-stop.md): The first of two proxies answered 404 for its dead aggregator.
- [put-off-backlog-waits-for-a-coordinator](bugs/put-off-backlog-waits-for-a-coordinator.md): all gateways restarted, and the coordinators died 1.2 s after the first ack.
- [quarter-billed-twice](bugs/quarter-billed-twice.md): `export products --from -2m --to -1m` and `--from -1m` both had the same minute.
- [queries-block-status](bugs/queries-block-status.md): a stalled store, or 40 queries of one token, held up `status` and `enrol` for a minute.
- [query-never-reports-bad-object](bugs/query-never-reports-bad-object.md): a tester of the operator's tools deleted one archived object and damaged another.
- [quick-minority-moves-median](bugs/quick-minority-moves-median.md): A regression from the fix of carried-frequency-hides-event.
- [quick-restart-pushes-past-limit](bugs/quick-restart-pushes-past-limit.md): relays and controllers were restarted at once.
- [quick-restore-marks-whole-roster-lost](bugs/quick-restore-marks-whole-roster-lost.md): a device was moved, all servers crashed, and the coordinators started from a backup within the 2 s before the move took effect.
- [quota-never-rises](bugs/quota-never-rises.md): with 120 of 100,000 enrolled devices running, a region had no control.
- [raft-wedge](bugs/raft-wedge.md): a coordinator was catching up, and out of reach, while the others were restored to a shorter log.
- [raised-limit-returns-at-takeover](bugs/raised-limit-returns-at-takeover.md): a feeder's loads stop, the standby restarts, and the limit is raised from 20 to 200 kW.
- [ramp-bans-obedient-cars](bugs/ramp-bans-obedient-cars.md): A dispatch ramped over 40 s, and cars followed after 4 s.
- [ramp-starts-unclamped](bugs/ramp-starts-unclamped.md): A sale cuts a dispatch of 100 kW down to 20 kW.
- [ramp-starves-concentrators-last-devices](bugs/ramp-starves-concentrators-last-devices.md): a concentrator had 2,000 devices on a link of 50 Mbit/s, so a fan-out took 85 ms.
- [ramped-dispatch-never-gauged](bugs/ramped-dispatch-never-gauged.md): The ratchet was found by seed 2001703 of the deterministic simulation.
- [read-errors-destroy-data](bugs/read-errors-destroy-data.md): 2 s of `EIO` on reads at a start zeroed a gateway's sound log.
- [read-errors-empty-raft-log](bugs/read-errors-empty-raft-log.md): a second of EIO at a start replaced each sound `raft.log` with an empty one.
- [read-only-disk-keeps-gateway-down](bugs/read-only-disk-keeps-gateway-down.md): a gateway restarted on a read-only file system, as after an error at boot, and never opened its log.
- [read-splits-a-point](bugs/read-splits-a-point.md): An inverter with model 701 refuses a read that ends inside a point, as a SunSpec server may.
- [readded-gateway-file-counts-nowhere](bugs/readded-gateway-file-counts-nowhere.md): two gateways were removed by force after a restore, and added again with a file that they had sealed after the backup.
- [readded-gateway-file-stays-unlisted](bugs/readded-gateway-file-stays-unlisted.md): as in readded-gateway-file-counts-nowhere, but the others had cut that time with other bounds.
- [readded-gateway-leaves-windows-unfinal](bugs/readded-gateway-leaves-windows-unfinal.md): after a gateway was removed and added again with its disk, windows that had to be counted again stayed open for up to 10 minutes longer than promised.
- [readded-gateway-supplements-final-windows](bugs/readded-gateway-supplements-final-windows.md): a power cut leaves a last commit on the owner's disk alone.
- [readings-before-founding-unpaged](bugs/readings-before-founding-unpaged.md): devices ran before a new cluster did.
- [readings-survive-overstated](bugs/readings-survive-overstated.md): `readings_survive` ignored the catalogue's doubts
- [reboot-required-loses-current](bugs/reboot-required-loses-current.md): The agent took `Current.Import` out of a working charger's values, and after two reboots that offered nothing.
- [reboot-wedges-upgrade](bugs/reboot-wedges-upgrade.md): each machine ran one node of each role.
- [rebooted-device-reuses-slot](bugs/rebooted-device-reuses-slot.md): all clocks go back an hour in a total blackout, and a rebooted device then uses a slot twice.
- [rebuild-chooses-rehearsal](bugs/rebuild-chooses-rehearsal.md): the real cluster lost its disks within minutes of a rehearsal's start.
- [rebuild-ends-loss-early](bugs/rebuild-ends-loss-early.md): A rebuilt cluster left its last lost readings out of the loss
- [rebuild-forgets-undone-move](bugs/rebuild-forgets-undone-move.md): The second restore was found by reading.
- [rebuild-founds-the-first-fleet](bugs/rebuild-founds-the-first-fleet.md): the file of a `rebuild` was copied to only some coordinators.
- [rebuild-frees-undone-seat](bugs/rebuild-frees-undone-seat.md): a restore undid an enrolment whose readings were archived, and it was not repeated.
- [rebuild-loses-a-region](bugs/rebuild-loses-a-region.md): after a rebuild, one region's devices were acked and got no command.
- [rebuild-loses-megawatts](bugs/rebuild-loses-megawatts.md): a rebuilt cluster had its old readings and windows, but no command and no megawatt of that time, although the archive had them.
- [rebuild-loss-reaches-into-future](bugs/rebuild-loss-reaches-into-future.md): `rebuild` on a machine whose clock was an hour ahead named the new cluster's first hour as lost.
- [rebuild-misses-objects](bugs/rebuild-misses-objects.md): with one object deleted and one cut short, `rebuild` said "complete", and pages were empty and not `stale`.
- [rebuild-omits-files-beside-restore](bugs/rebuild-omits-files-beside-restore.md): A test of the archive then showed it.
- [rebuild-passes-damaged-object](bugs/rebuild-passes-damaged-object.md): `rebuild` said "complete" for an object that the cluster knew to be damaged, and counted its salvaged readings twice.
- [rebuild-passes-rotten-object](bugs/rebuild-passes-rotten-object.md): an object had turned to zeros.
- [rebuild-refuses-enrolment](bugs/rebuild-refuses-enrolment.md): a cluster was restored, and rebuilt before its `resume`.
- [rebuild-revives-revoked-device](bugs/rebuild-revives-revoked-device.md): the object store was down for 6 s, a device was revoked, and all disks were lost.
- [rebuild-takes-older-roster](bugs/rebuild-takes-older-roster.md): with one bit flipped in the newest roster, `rebuild` took the one before, and called the archive complete.
- [rebuild-takes-trials-roster](bugs/rebuild-takes-trials-roster.md): A rebuild gave a cluster's readings to the devices of its trial
- [rebuild-takes-undone-roster](bugs/rebuild-takes-undone-roster.md): a restore undid an enrolment, which was not repeated.
- [rebuild-too-large](bugs/rebuild-too-large.md): with 150 days of the full fleet, the founding took 171 MB, and no message could carry it.
- [rebuilt-cluster-deletes-unmarked](bugs/rebuilt-cluster-deletes-unmarked.md): retention deleted the last period from before a `rebuild`.
- [recalled-commands-shown-as-none](bugs/recalled-commands-shown-as-none.md): what an aggregator sent to the controllers was lost for 1.9 to 2.6 s.
- [reconnect-forgets-charge](bugs/reconnect-forgets-charge.md): A battery sends its power over MQTT every second, and its charge rarely.
- [reconnect-misses-revisions](bugs/reconnect-misses-revisions.md): a client of the live stream was away for 90 s, while a backlog of nearly 10 minutes' age was acked.
- [record-forgets-response-after-lapse](bugs/record-forgets-response-after-lapse.md): A device whose hold ended between a sample and its next command was recorded as acting on a response of 0, until its response next changed.
- [recount-collapses-heirs](bugs/recount-collapses-heirs.md): one gateway of four dies while they fill 70% of their core, in a cluster that is over 11 minutes old.
- [recount-counts-one-disk-readings](bugs/recount-counts-one-disk-readings.md): an owner that was cut off saved readings that nobody acked, and returned after their sealing with a full disk.
- [recount-drops-undone-feeder](bugs/recount-drops-undone-feeder.md): Before, these windows stayed `stale`.
- [recount-hides-commands](bugs/recount-hides-commands.md): Raising `windows_age_s` hid the command log
- [recount-stops-at-windows-age](bugs/recount-stops-at-windows-age.md): With `windows_age_s`, lost seconds and minutes were never counted again
- [recovery-skips-last-holder](bugs/recovery-skips-last-holder.md): two gateways of four were down during a revocation.
- [refused-enrolment-acts](bugs/refused-enrolment-acts.md): an enrolment was refused because gateways were unheard, and took effect 0.5 s later.
- [refused-gateway-serves-export](bugs/refused-gateway-serves-export.md): a gateway turns up after a restore with a roster that the cluster lacks, and `status` says that it serves nothing.
- [refused-reading-counts](bugs/refused-reading-counts.md): an owner saves a reading on its own disk, and dies before the ack.
- [refused-schedule-acts-on-retry](bugs/refused-schedule-acts-on-retry.md): A tester of the clients saw it once, in 0.5.0.
- [refused-setpoint-acts-on-retry](bugs/refused-setpoint-acts-on-retry.md): a setpoint got 409 under a stop.
- [refused-stop-acts-after-cut](bugs/refused-stop-acts-after-cut.md): while a site was cut off, a stop with `If-Match` was overtaken by another stop and a resume.
- [refuted-hold-drops-fcr](bugs/refuted-hold-drops-fcr.md): A region has sold 60 kW of FCR-N and 10 kW of FFR.
- [regions-beyond-100](bugs/regions-beyond-100.md): with 200 regions, those beyond about the 110th got no more commands 23 s after their relays had restarted.
- [rehearsal-deletes](bugs/rehearsal-deletes.md): a rehearsal with a shorter retention deleted 27 of the real cluster's 36 objects within 25 s.
- [rehearsal-keeps-gateway-key](bugs/rehearsal-keeps-gateway-key.md): a rehearsal's aggregators had a read-only key, and its gateways the real one.
- [rehearsal-pollutes-archive](bugs/rehearsal-pollutes-archive.md): a rebuilt cluster ran beside the real one, which then served 50 of its 50 readings as its own.
- [rehearsal-replaces-real-manifests](bugs/rehearsal-replaces-real-manifests.md): a restore was rehearsed with an archive key that may write.
- [rehearsed-restore-keeps-gateway-key](bugs/rehearsed-restore-keeps-gateway-key.md): the gateways had an archive key of their own.
- [rehearsed-restore-stops-real-fleet](bugs/rehearsed-restore-stops-real-fleet.md): Would show: a restore is rehearsed beside the real cluster.
- [relay-dies-after-restart](bugs/relay-dies-after-restart.md): The first whole `audit/run` of 0.5, at d6c552e5, failed these drills.
- [relay-join-is-shed](bugs/relay-join-is-shed.md): Both relays of 40 devices died, and after 60 s none had learnt of the two new ones.
- [relay-restart-frees-outsized-park](bugs/relay-restart-frees-outsized-park.md): It came with the fix of wrong-unit-curtails-feeder.
- [relay-without-tcp-halves-feeder](bugs/relay-without-tcp-halves-feeder.md): 20 batteries give a dispatch of 30 kW on a feeder of 36 kW.
- [relief-after-lost-commands](bugs/relief-after-lost-commands.md): when commands returned to loaded feeders that had lost them for some seconds, the first orders were 1000 for 600.
- [relief-counts-as-missed](bugs/relief-counts-as-missed.md): one of two feeders would draw 30 kW, and was relieved to its limit of 20 kW.
- [relief-dips-after-a-move](bugs/relief-dips-after-a-move.md): half a second after three of the moves, the order of 63 devices fell from 214 to as little as 183.
- [relief-hides-gain](bugs/relief-hides-gain.md): 30 batteries give 80% of what they claim.
- [relief-overloads-beside-oversized-park](bugs/relief-overloads-beside-oversized-park.md): an unrated park fed in 150 kW and chargers drew 110, which is 80% of a limit of 50 kW.
- [relief-overshoots-after-relays](bugs/relief-overshoots-after-relays.md): a feeder was relieved from -200% of its limit.
- [reload-takes-cut-secrets](bugs/reload-takes-cut-secrets.md): each controller's `secrets.toml` was cut before its last tables.
- [remount-hides-torn-tail](bugs/remount-hides-torn-tail.md): Mounting a torn disk again withdrew a true loss
- [remounted-disk-supplements-final-windows](bugs/remounted-disk-supplements-final-windows.md): It is a sibling of readded-gateway-supplements-final-windows that needs no removal.
- [removal-hides-loss-after-restore](bugs/removal-hides-loss-after-restore.md): after a backup, one holder of a sealed file died and the other got a new disk.
- [removal-leaves-bad-object](bugs/removal-leaves-bad-object.md): a gateway had the last sound copy of an archived file, whose object had gone bad.
- [removal-leaves-copies-in-one-site](bugs/removal-leaves-copies-in-one-site.md): a gateway was removed while its only neighbour in the site restarted.
- [removal-trusts-unread-archive-object](bugs/removal-trusts-unread-archive-object.md): an archived object had a flipped bit, or was deleted, while two gateways still had the file.
- [removal-waits-for-absent-holder](bugs/removal-waits-for-absent-holder.md): a drained gateway couldn't be removed while the other holder of one of its archived files was down.
- [removed-controller-gaps-command-log](bugs/removed-controller-gaps-command-log.md): Removing a controller left a gap in the command log
- [removed-pair-leaves-windows-stale](bugs/removed-pair-leaves-windows-stale.md): after a restore, a drained pair of gateways was removed again.
- [removed-tunnel-stays-trusted](bugs/removed-tunnel-stays-trusted.md): a tunnel is taken out of the cluster file, and its old files are run at another tunnel's address.
- [repeated-enrolment-unmarks-pages](bugs/repeated-enrolment-unmarks-pages.md): a device was enrolled after the backup.
- [repeated-hour-swapped](bugs/repeated-hour-swapped.md): a row for 03:00 to 24:00 stood above the two for the hour that repeats when the clocks go back.
- [repeated-removal-hides-loss](bugs/repeated-removal-hides-loss.md): two gateways lost their disks, and one was removed by force.
- [repeated-rotation-ends-control](bugs/repeated-rotation-ends-control.md): It is no regression, but a gap in the fix of restarted-rotation-locks-fleet-out.
- [repeated-token-rotation-blocks-stop](bugs/repeated-token-rotation-blocks-stop.md): run `rotate tokens` three times, as `links`, `command` and `devices` need, before the restarts.
- [replaced-api-key-trusted](bugs/replaced-api-key-trusted.md): for a day after `rotate api`, `--dir` gave new tokens to the holder of the replaced key.
- [replaced-binary-cannot-start-again](bugs/replaced-binary-cannot-start-again.md): a node that starts itself again, as after a restore, exited if its binary had been replaced meanwhile.
- [replaced-devices-curtail-feeder](bugs/replaced-devices-curtail-feeder.md): It came with the fix of unseen-offline-load-is-forgotten, and 0.5.0 doesn't have it.
- [replaced-devices-shrink-push-for-good](bugs/replaced-devices-shrink-push-for-good.md): after one file had replaced a limited feeder's running devices, the feeder took 48% of its limit where it had room for 97%, for as long as the controller ran.
- [replaced-disks-name-false-loss](bugs/replaced-disks-name-false-loss.md): two gateways got new disks after a backup, one after the other, and nothing was lost.
- [replaced-gateway-still-heard](bugs/replaced-gateway-still-heard.md): A hung machine that woke after its replacement still spoke for its gateway
- [replaced-pair-acks-unseen](bugs/replaced-pair-acks-unseen.md): A replaced owner and copy went on acking unseen
- [replacement-fills-gateways-to-the-limit](bugs/replacement-fills-gateways-to-the-limit.md): with `readings_bytes` and no archive, three gateways were a tenth under the limit, and one was replaced by an empty one.
- [replacing-a-gateway-deletes-history](bugs/replacing-a-gateway-deletes-history.md): with `readings_bytes` and no archive, a gateway was replaced by an empty one.
- [replicas-diverge](bugs/replicas-diverge.md): removing a coordinator while another lagged or restarted left them with different states under one version.
- [report-says-no-power-was-asked](bugs/report-says-no-power-was-asked.md): a tester of the clients.
- [report-says-not-reached](bugs/report-says-not-reached.md): The frequency falls over 20 s, and the batteries give 5% more than asked.
- [report-sum-takes-unknown-asked-for-zero](bugs/report-sum-takes-unknown-asked-for-zero.md): one of two regions had lost its commands.
- [report-times-from-minute-means](bugs/report-times-from-minute-means.md): devices answer a setpoint of 15 s with a dead time of 4 s.
- [reserve-counts-room-kept-for-others](bugs/reserve-counts-room-kept-for-others.md): a feeder with a limit of 20 kW had 10 batteries that obeyed, and 15 other devices.
- [reserve-ignores-feed-in-limit](bugs/reserve-ignores-feed-in-limit.md): Two batteries of 4 kW are limited to 25% by `WMaxLimPct`, one in model 704 and one in model 123.
- [reserve-shrinks-with-devices-off](bugs/reserve-shrinks-with-devices-off.md): a feeder with a limit of 20 kW had 10 running batteries and 15 that had never run.
- [restart-forgets-undone-move](bugs/restart-forgets-undone-move.md): a restore undid the move of three devices whose last acks were lost.
- [restart-forgets-warning](bugs/restart-forgets-warning.md): It was a lead, from reading `core/src/member.rs`.
- [restart-revives-revoked-demand](bugs/restart-revives-revoked-demand.md): It is what is left of replaced-devices-curtail-feeder.
- [restart-rewrites-past-reserve](bugs/restart-rewrites-past-reserve.md): A restart rewrote the past reserve by today's limits
- [restart-taken-for-restore](bugs/restart-taken-for-restore.md): The manual listed it as a limit.
- [restarted-agent-claims-nothing](bugs/restarted-agent-claims-nothing.md): A car of 11 kW and 20 charging batteries shared a feeder of 25 kW.
- [restarted-agent-ends-owners-setpoint](bugs/restarted-agent-ends-owners-setpoint.md): 0.5.0 ends every setting that it finds.
- [restarted-controller-triples-deaf-feeders-load](bugs/restarted-controller-triples-deaf-feeders-load.md): It is fixed for feeders on which any device reports headroom, and open for the others.
- [restarted-drainer-leaves-copies-in-one-site](bugs/restarted-drainer-leaves-copies-in-one-site.md): a gateway was removed while its only neighbour in the site was away, and the other site's loss then took acked readings.
- [restarted-gateways-take-old-roster](bugs/restarted-gateways-take-old-roster.md): one coordinator missed an enrolment, and the other two failed.
- [restarted-node-waits-for-map](bugs/restarted-node-waits-for-map.md): 12 regions have sold a month.
- [restarted-old-cluster-serves-again](bugs/restarted-old-cluster-serves-again.md): It is no regression, but a gap in the fix of old-cluster-commands-after-restore.
- [restarted-relay-forgets-direct-devices](bugs/restarted-relay-forgets-direct-devices.md): a relay died 64 ms after the other's process had started.
- [restarted-rotation-locks-fleet-out](bugs/restarted-rotation-locks-fleet-out.md): Lose the operator's machine after step 1 of `rotate command`.
- [restore-after-rebuild-calls-roster-lost](bugs/restore-after-rebuild-calls-roster-lost.md): a cluster was rebuilt and resumed, and later restored with every gateway's disk.
- [restore-beside-cut-off-gateways-short-unmarked](bugs/restore-beside-cut-off-gateways-short-unmarked.md): after a restore beside a cut-off majority, new windows and pages lacked what the far gateways went on acking, and were not `stale`.
- [restore-calls-saved-time-off](bugs/restore-calls-saved-time-off.md): a region got its first devices after the backup.
- [restore-cannot-repeat-relay-change](bugs/restore-cannot-repeat-relay-change.md): After a backup, replace `relay:0` of two with `relay:2`, which takes over its public address.
- [restore-changes-final-windows](bugs/restore-changes-final-windows.md): a tester of this round's fixes.
- [restore-condemns-sound-logs](bugs/restore-condemns-sound-logs.md): Following that lead showed the advice.
- [restore-drops-doubt-of-list](bugs/restore-drops-doubt-of-list.md): an object was gone with its list.
- [restore-drops-new-feeder](bugs/restore-drops-new-feeder.md): a feeder was enrolled after the backup.
- [restore-false-loss-of-replaced-pair](bugs/restore-false-loss-of-replaced-pair.md): both gateways of a feeder had been replaced since the backup.
- [restore-forgets-named-loss](bugs/restore-forgets-named-loss.md): two gateways lost their disks, and the loss was named.
- [restore-from-before-rebuild](bugs/restore-from-before-rebuild.md): a rebuilt cluster was restored from a backup of the one before.
- [restore-gives-readings-to-wrong-device](bugs/restore-gives-readings-to-wrong-device.md): two enrolments were repeated in the other order after a restore.
- [restore-hides-damaged-file](bugs/restore-hides-damaged-file.md): a file was sealed after the backup.
- [restore-hides-late-reading](bugs/restore-hides-late-reading.md): a gateway's log ends in readings that were never acked.
- [restore-hides-loss-of-pair-in-one-site](bugs/restore-hides-loss-of-pair-in-one-site.md): while the other site was off, two gateways of one site became a pair.
- [restore-hides-loss](bugs/restore-hides-loss.md): the coordinators and two gateways lost their disks.
- [restore-hides-reinstated-readings](bugs/restore-hides-reinstated-readings.md): a device was revoked and reinstated after the backup.
- [restore-in-roll-drops-saved-roster](bugs/restore-in-roll-drops-saved-roster.md): in the upgrade from 0.5.1, one gateway of three had yet to be rolled.
- [restore-in-roll-frees-seat](bugs/restore-in-roll-frees-seat.md): in a roll from 0.5.1, the first gateway is upgraded and then goes down.
- [restore-in-roll-gives-seat-away](bugs/restore-in-roll-gives-seat-away.md): a backup was restored while two coordinators of three were upgraded from 0.5.1.
- [restore-in-roll-shuts-out-old-nodes](bugs/restore-in-roll-shuts-out-old-nodes.md): only the coordinators were upgraded from 0.5.1, and a backup was restored.
- [restore-keeps-gone-coordinators](bugs/restore-keeps-gone-coordinators.md): a backup of five coordinators was restored on three, which started 0.15 s apart.
- [restore-keeps-old-sites](bugs/restore-keeps-old-sites.md): nodes were restored onto machines in another site.
- [restore-leaves-live-windows-short](bugs/restore-leaves-live-windows-short.md): a feeder had moved since the backup.
- [restore-on-empty-archive-hides-loss](bugs/restore-on-empty-archive-hides-loss.md): files had gone to the archive since the backup.
- [restore-on-older-archive-hides-loss](bugs/restore-on-older-archive-hides-loss.md): a restore found an earlier state of the archive, as in a replica that lags.
- [restore-orphans-archived-period](bugs/restore-orphans-archived-period.md): after a restore, a period that had been archived since could not be read, no manifest was written again, and `rebuild` failed on the overlap.
- [restore-pages-still-short](bugs/restore-pages-still-short.md): a tester of the core promises ran the cases of pages-short-after-restore again.
- [restore-refuses-node-add](bugs/restore-refuses-node-add.md): since a backup, the only aggregator had been replaced under a new number, and a gateway added.
- [restore-refuses-repeated-enrolments](bugs/restore-refuses-repeated-enrolments.md): after a backup, a file of 400,000 devices was enrolled, and then a file of one.
- [restore-revives-revoked-device](bugs/restore-revives-revoked-device.md): The README had never listed it.
- [restore-revives-tokens](bugs/restore-revives-tokens.md): an admin's token that was revoked after the backup lifted the restore's emergency stop.
- [restore-salvages-no-unlisted-file](bugs/restore-salvages-no-unlisted-file.md): It was what was left of restore-hides-damaged-file.
- [restore-serves-old-coordinators](bugs/restore-serves-old-coordinators.md): after a restore from a backup whose coordinators had been replaced, other nodes stayed down for good.
- [restore-short-while-last-holder-away](bugs/restore-short-while-last-holder-away.md): after a restore, one gateway of a pair had a new disk or was removed, and the other was still down.
- [restore-shuts-out-archived-file](bugs/restore-shuts-out-archived-file.md): two gateways sealed and archived a short period while the third was down, and then lost their disks with the coordinators.
- [restore-strands-devices](bugs/restore-strands-devices.md): after a restore or rebuild, running devices ignored every route and welcome, and were never acked.
- [restore-strands-moved-devices](bugs/restore-strands-moved-devices.md): It is fixed in the protocol, the library and the example, and open for firmware without the new rule.
- [restore-takes-final-back](bugs/restore-takes-final-back.md): The fix of restore-changes-final-windows causes it.
- [restore-takes-new-disk-for-idle-one](bugs/restore-takes-new-disk-for-idle-one.md): a gateway had saved nothing by the backup, and then became one of a feeder's pair.
- [restore-then-new-disks-false-loss](bugs/restore-then-new-disks-false-loss.md): soon after a restore, two gateways got empty disks in turn, each with two copies of everything.
- [restore-then-partner-lost](bugs/restore-then-partner-lost.md): one log was gone at a restore.
- [restore-then-second-disk-hides-loss](bugs/restore-then-second-disk-hides-loss.md): two gateways sealed a file after the backup.
- [restore-undoes-folder-commit](bugs/restore-undoes-folder-commit.md): a gateway starts on an empty folder, which the cluster can spare and commits.
- [restore-widens-salvaged-loss](bugs/restore-widens-salvaged-loss.md): After a restore, a file that had been salvaged counted as wholly lost for good
- [restore-without-archive-orphans-it](bugs/restore-without-archive-orphans-it.md): a cluster was restored with a cluster file from before its archive.
- [restored-admin-blocks-stop](bugs/restored-admin-blocks-stop.md): `admin/` was lost after the roll of `rotate tokens`, and restored from the backup before.
- [restored-relays-silence-themselves](bugs/restored-relays-silence-themselves.md): After a restore on other machines, the old relays' addresses were forwarded to the new ones.
- [retries-go-in-circles](bugs/retries-go-in-circles.md): 30 s after the sampling had ended, 16 of 18,009 readings had no ack.
- [retry-ends-its-own-setpoint](bugs/retry-ends-its-own-setpoint.md): the retry of a confirmed setpoint arrived during a manual one, got 409, and ended its own order.
- [retry-gets-another-refusal](bugs/retry-gets-another-refusal.md): a dispatch got 412, since a later one had overtaken it.
- [retry-refused-as-future](bugs/retry-refused-as-future.md): the retry of a confirmed resume got 400 from an aggregator that had just lost the coordinators.
- [retry-with-renewed-token-acts-twice](bugs/retry-with-renewed-token-acts-twice.md): a setpoint was given with an `Idempotency-Key`, and cleared.
- [return-to-default-needs-no-force](bugs/return-to-default-needs-no-force.md): `feeder-limit --default` cut a park from 90 to 3.9 kW without `--force`, while `--watts 4000` was refused.
- [returned-disk-fails-again](bugs/returned-disk-fails-again.md): A disk that withdrew a loss and then failed again left no loss
- [returned-gateway-waits-for-slow-sealing](bugs/returned-gateway-waits-for-slow-sealing.md): a gateway that returned after a long power cut left its feeder in `one_copy` for 327 s.
- [returned-log-counts-nowhere](bugs/returned-log-counts-nowhere.md): both gateways started with their disks unmounted, after a power cut of 12 minutes.
- [returned-readings-stay-marked](bugs/returned-readings-stay-marked.md): both copies of a sealed file are lost.
- [returned-site-counts-twice](bugs/returned-site-counts-twice.md): It came with the fix of unseen-load-erased-by-another.
- [returned-site-keeps-old-demand](bugs/returned-site-keeps-old-demand.md): a site of 8 kW has reached only relays, and goes offline.
- [returning-device-counts-twice](bugs/returning-device-counts-twice.md): It was a cost of the fix of lost-loads-forget-offline-load.
- [returning-devices-overshoot-relief](bugs/returning-devices-overshoot-relief.md): an overloaded feeder's relief is sized for the devices that obey.
- [returning-devices-overshoot](bugs/returning-devices-overshoot.md): one of two feeders lost power for 8 s under a dispatch of 50 kW.
- [returning-headroom-passes-limit](bugs/returning-headroom-passes-limit.md): 18 of 20 relieving batteries had no headroom for 1.2 s.
- [returning-holder-lifts-stale](bugs/returning-holder-lifts-stale.md): It has not been shown on real processes.
- [returning-logs-leave-future-window-unmarked](bugs/returning-logs-leave-future-window-unmarked.md): cluster time resumes 6 s early while the two gateways with the last readings are away.
- [revision-falls-after-blackout](bugs/revision-falls-after-blackout.md): It did not show in one run on free cores.
- [revision-stays-fallen-until-supplement](bugs/revision-stays-fallen-until-supplement.md): a feeder's owner lost 6 s of its log in a blackout of 10 minutes, and its copy came back just after that period was due to be sealed.
- [revocation-races-restarted-relay](bugs/revocation-races-restarted-relay.md): 34 of a region's 40 running devices are off, and one relay restarts.
- [revoked-device-follows-on](bugs/revoked-device-follows-on.md): The manual listed it as a limit.
- [revoked-device-obeys-beside-dead-relay](bugs/revoked-device-obeys-beside-dead-relay.md): Another showed it behind a concentrator.
- [revoked-device-obeys-on-detour](bugs/revoked-device-obeys-on-detour.md): a device that was moved and then revoked while it was offline obeyed commands for 30 s after its return.
- [revoked-device-shown-following](bugs/revoked-device-shown-following.md): `/v1/devices/{id}` and the console said that a device follows commands 114 s after its revocation, and 24 s after it had fallen silent.
- [revoked-device-stops-late](bugs/revoked-device-stops-late.md): a device is revoked while its gateway, which has not heard of that, goes on acking.
- [revoked-devices-cut-dispatch](bugs/revoked-devices-cut-dispatch.md): 0.5.0 makes up for them within 8 s.
- [revoked-devices-delay-relief](bugs/revoked-devices-delay-relief.md): It came with the fix for moved-devices-curtail-old-feeder.
- [revoked-devices-fill-coverage](bugs/revoked-devices-fill-coverage.md): both gateways of a feeder were cut off, and 10 of its 20 devices were revoked with `--force`.
- [revoked-devices-stay-in-quorum](bugs/revoked-devices-stay-in-quorum.md): 40 of 80 enrolled devices have run, and 30 of those are revoked.
- [revoked-feeder-doubles-response](bugs/revoked-feeder-doubles-response.md): A region has two feeders of 20 batteries under the default limit, and answers 49.91 Hz with its droop.
- [revoked-joins](bugs/revoked-joins.md): Revoked devices could drive a gateway out of service
- [revoked-token-outlives-its-answer](bugs/revoked-token-outlives-its-answer.md): with no fault, a token was revoked on one aggregator and shown to the other as soon as that had succeeded.
- [revoked-token-returns-with-old-map](bugs/revoked-token-returns-with-old-map.md): Revoked tokens worked again
- [revoked-token-works-after-aggregator-added](bugs/revoked-token-works-after-aggregator-added.md): the site with all aggregators was cut off.
- [revoked-token-works-after-nodes-change](bugs/revoked-token-works-after-nodes-change.md): a site with most nodes was cut off, and its gateways were removed, or others added.
- [rising-schedule-ends-relief](bugs/rising-schedule-ends-relief.md): Three cars of 16 A were held within a feeder's 25 kW.
- [roll-cannot-renew-ended-key](bugs/roll-cannot-renew-ended-key.md): It is a regression, from the fix of old-key-holder-keeps-region.
- [roll-leaves-unit-disabled](bugs/roll-leaves-unit-disabled.md): a machine that had got its files by a roll ran its node, but would not have started it after a power cut.
- [roll-restarts-both-controllers](bugs/roll-restarts-both-controllers.md): a relay held step 3 of `rotate command` back, and a release whose controller fails at its start was rolled.
- [roster-doubt-reaches-too-far](bugs/roster-doubt-reaches-too-far.md): A doubt of the roster marked old windows `stale`
- [roster-takes-a-gigabyte](bugs/roster-takes-a-gigabyte.md): Two viewers asked for `/v1/roster` with 4 million scattered ids, and read nothing.
- [rotate-resolves-hosts-again](bugs/rotate-resolves-hosts-again.md): a host name had got another address.
- [rotate-takes-archive-key](bugs/rotate-takes-archive-key.md): with another key in `NORDLICHT_ARCHIVE_SECRET`, such as a rehearsal's, `rotate links` wrote that key into the gateways' files, and didn't say so.
- [rotated-fleet-never-returns](bugs/rotated-fleet-never-returns.md): Take the three steps of `rotate devices` while the devices are off.
- [routes-keep-device-from-tunnel](bugs/routes-keep-device-from-tunnel.md): A home's UDP is blocked to its own gateway alone, as by a firewall that lacks that address.
- [salvage-ends-mending](bugs/salvage-ends-mending.md): A file that was salvaged while a holder was away was never mended from that holder's copy
- [schedule-change-drops-control](bugs/schedule-change-drops-control.md): One quarter of a schedule of 390 days was changed, and each controller had 2 Mbit/s.
- [sealing-stalls](bugs/sealing-stalls.md): one hung disk, one cut link between gateways, or one file that couldn't be deleted stopped sealing everywhere.
- [second-relay-loss-late](bugs/second-relay-loss-late.md): It was new in 0.5: 0.4 passed `members-rebooted` in the one run that was made.
- [second-restore-hides-readings](bugs/second-restore-hides-readings.md): a restore ran on the gateways' old folders, and was repeated on their real disks, with new disks for the aggregators.
- [second-restore-names-false-loss](bugs/second-restore-names-false-loss.md): one gateway had an empty disk at a restore, and another at the next.
- [second-restore-shows-short-windows](bugs/second-restore-shows-short-windows.md): after late-mount-after-restore-is-refused, the restore was repeated on the real disks, with `use-this-disk`.
- [secrets-in-clear](bugs/secrets-in-clear.md): with `listen` on loopback and `public` on a network, or with `--api http://HOST`, tokens crossed the network unencrypted.
- [segment-missing](bugs/segment-missing.md): a deleted segment that was not the newest went unnoticed: no loss, no `stale`, two copies.
- [set-aside-never-grants](bugs/set-aside-never-grants.md): a coordinator that had set its log aside was up, and granted no lease.
- [setpoint-beyond-ratings](bugs/setpoint-beyond-ratings.md): One sample of 65,535 W became the baseline of a 4 kW battery, which then got setpoints of 63 kW, against its order.
- [setpoint-hides-no-effect](bugs/setpoint-hides-no-effect.md): in a region without a controller, `stream` printed only `Done` and exited 0, while `status` said `CLAMPED to 0 MW`.
- [setpoint-judged-by-old-settings](bugs/setpoint-judged-by-old-settings.md): an aggregator that had missed a stop took a setpoint, which acted after the resume.
- [setpoint-lost-to-time-step](bugs/setpoint-lost-to-time-step.md): a setpoint that succeeded while the time was tentative was gone when devices were heard.
- [setpoint-outlives-later-stop](bugs/setpoint-outlives-later-stop.md): a stream's 30 kW was held up through a stop, a disarming, an arming and a resume, and then acted.
- [setpoint-retry-forgotten-early](bugs/setpoint-retry-forgotten-early.md): after 1,030 other setpoints, the retry of one that had run out acted again.
- [setpoint-said-clamped-is-given](bugs/setpoint-said-clamped-is-given.md): just after a resume, the reply to a setpoint of 30 kW said `power_w: 0, clamped: true`.
- [shared-line-drops-offer](bugs/shared-line-drops-offer.md): A regression of the fix for two-units-one-connection.
- [shared-machine-blocks-roll](bugs/shared-machine-blocks-roll.md): It is a regression, from the fix of wait-ignores-cut-gateway-pair.
- [shared-votes-count-idle-seats](bugs/shared-votes-count-idle-seats.md): of 42 feeders with one device each, only the first 21 ran.
- [shared-votes-undo-odd-seats](bugs/shared-votes-undo-odd-seats.md): on half of 42 feeders the only device had replaced another, and so had seat 1.
- [short-after-staggered-stop](bugs/short-after-staggered-stop.md): the coordinators stopped 40 s before the rest, and started 5 s before them.
- [short-report-names-inverted-range](bugs/short-report-names-inverted-range.md): `report --products --from -5s` failed with "no window of 200ms is recorded from 16:42:00 to 16:41:00".
- [short-windows-just-after-restore](bugs/short-windows-just-after-restore.md): for about a second after a restore, a feeder that had moved since the backup had windows with 0 of 10 readings, and not `stale`.
- [show-too-long-to-load](bugs/show-too-long-to-load.md): `schedule load` refused the 40,320 rows that `schedule show` had printed.
- [shown-values-mislead](bugs/shown-values-mislead.md):  - A setpoint of 0.4% shows as 0%, and a dispatch of -0.004 MW as 0.00 MW.
- [sign-in-leaves-token-behind](bugs/sign-in-leaves-token-behind.md): The fix of sign-out-undone-by-back had left it.
- [sign-out-undone-by-back](bugs/sign-out-undone-by-back.md): After "Open it there" and Sign out, Back gave a live console, which disarmed a region.
- [silent-appliance-hides-overload](bugs/silent-appliance-hides-overload.md): Inverters that stop publishing over MQTT, or answering over Modbus, hid an overload just as tripped ones did.
- [silent-feeder-costs-commits](bugs/silent-feeder-costs-commits.md): An owner sent a new copy the last blocks of a feeder that had been silent for over 10 minutes.
- [silent-feeder-waives-force](bugs/silent-feeder-waives-force.md): after 15 s without readings, a limit of 1 kW curtailed a feeder of 60 kW unforced.
- [silent-unit-drops-neighbour](bugs/silent-unit-drops-neighbour.md): A regression of the fix for two-units-one-connection.
- [size-limit-deletes-before-recount](bugs/size-limit-deletes-before-recount.md): a tester of this round's fixes.
- [size-limit-keeps-no-new-windows](bugs/size-limit-keeps-no-new-windows.md): At `history_bytes`, no new window was kept
- [skipped-announcement-wedges-roll](bugs/skipped-announcement-wedges-roll.md): step 2 of `rotate devices` was not rolled, and step 3 was.
- [skipped-device-step-stalls-roll](bugs/skipped-device-step-stalls-roll.md): step 1 of `rotate devices` was not rolled.
- [skipped-step-ends-control](bugs/skipped-step-ends-control.md): It remained of old-key-holder-keeps-region.
- [sleeping-battery](bugs/sleeping-battery.md): A battery that showed no charge or no rating at the scan was never offered.
- [slow-cars-swing-feeder](bugs/slow-cars-swing-feeder.md): With cars that follow after 4.5 s, the feeder swung between 55% and 134% of its limit.
- [slow-commit-escapes-stale-mark](bugs/slow-commit-escapes-stale-mark.md): a copy's fsync stalled for 4 s while it took readings that were 599 s old, and one aggregator was cut off from the gateways meanwhile.
- [slow-coordinators-never-start](bugs/slow-coordinators-never-start.md): Starved coordinators kept each other from starting
- [slow-disks-elect-nobody](bugs/slow-disks-elect-nobody.md): Coordinators on slow disks never finished an election
- [slow-disks-stop-orders](bugs/slow-disks-stop-orders.md): It came with leaders that give way, and was first put down to starved cores.
- [slow-first-answer-hides-units](bugs/slow-first-answer-hides-units.md): A regression of the fix for two-units-one-connection.
- [slow-meter-counts-a-fifth](bugs/slow-meter-counts-a-fifth.md): The manual listed it as a limit.
- [slow-meters-double-dispatch](bugs/slow-meters-double-dispatch.md): half of 80 slowly metered batteries died.
- [slow-miss-unmarked](bugs/slow-miss-unmarked.md): A region has 20 native batteries of 3 kW, and two of 4 kW with meters of 1 s.
- [slow-node-never-catches-up](bugs/slow-node-never-catches-up.md): A node that is over 32 maps behind gets the whole map, and streams of setpoints make many maps a second.
- [slow-return-after-blackout](bugs/slow-return-after-blackout.md): after a blackout, a region whose home site stayed dead resumed after up to 2.4 s, against 2.
- [slow-sealing](bugs/slow-sealing.md): twelve seeds ended with one copy of some readings.
- [slow-time-tag-refuses-setpoint](bugs/slow-time-tag-refuses-setpoint.md): A regression of the fix of stalled-station-replaces-newer: 0.5.0 is right.
- [slow-transfers-never-end](bugs/slow-transfers-never-end.md): by reading, a snapshot or an upload on a slow link started over for ever.
- [slow-votes-set-relay-back](bugs/slow-votes-set-relay-back.md): relays that restarted behind an evenly slow link set the devices' clocks back, and the readings had no mark.
- [slow-writes-fall-short](bugs/slow-writes-fall-short.md): a battery that takes 0.6 s for each write gave less than it offered.
- [slow-writes-keep-reserve](bugs/slow-writes-keep-reserve.md): An inverter answers reads at once, and takes 1.2 s for a write.
- [small-feeders-flap](bugs/small-feeders-flap.md): after a site was lost for good, three gateways were left with feeders of 9,600, 7,200, 4,800 and 2,400 devices, and sixteen of 1 to 100.
- [small-guards](bugs/small-guards.md): `node add` took line breaks in a site, port 0 and reserved ids.
- [small-loss-keeps-period-unfinal](bugs/small-loss-keeps-period-unfinal.md): a loss of 600 ms keeps the rest of its ten minutes from becoming `final`.
- [small-readings-bytes-deletes-early](bugs/small-readings-bytes-deletes-early.md): `config check` says that `readings_bytes` lasts 120 s for four feeders of two devices.
- [small-region-reverts](bugs/small-region-reverts.md): when one relay died, a region of 25 meters reverted in a frequency event.
- [small-wrong-answers](bugs/small-wrong-answers.md): Small wrong answers
- [smallest-cluster-cannot-roll](bugs/smallest-cluster-cannot-roll.md): in a cluster with one node of a role, no roll restarted any node.
- [socket-reader-loses-lines](bugs/socket-reader-loses-lines.md): Standard output was a socket pair, and the reader died with lines unread.
- [sound-feeders-stale-for-good](bugs/sound-feeders-stale-for-good.md): the outside check, in the drills `long-dark-gone` and `long-dark-gone-repaired`.
- [spared-feeder-overshoots-at-takeover](bugs/spared-feeder-overshoots-at-takeover.md): six of a feeder's 20 batteries were off or mute, so the region's other 30 gave its dispatch.
- [spared-heat-pumps-swing-dispatch](bugs/spared-heat-pumps-swing-dispatch.md): a quarter of a feeder of heat pumps went mute, beside one of batteries.
- [split-commands-swamp-relays](bugs/split-commands-swamp-relays.md): after two of a region's eight relays had each been down for 4 s, every step was late or missed for 57 s, with 374 to 4,340 reversions among 3,000 direct …
- [split-reverts-devices](bugs/split-reverts-devices.md): one site of three is cut off from the others for 25 s, with 36,000 or 60,000 devices.
- [stale-audit](bugs/stale-audit.md): a coordinator that was cut off from the others served its old audit log with 200.
- [stale-holder-curtails-feeder](bugs/stale-holder-curtails-feeder.md): The holder lost its TCP links to the coordinators, and 20 homes were moved to a feeder of 20.
- [stale-lifted-before-recount](bugs/stale-lifted-before-recount.md): the outside check, in 1 of 2 runs of its plan `late-holder`.
- [stale-lifted-by-a-move](bugs/stale-lifted-by-a-move.md): the outside check, in 2 of 4 runs of its plans `final` and `mixed`.
- [stale-lifted-early](bugs/stale-lifted-early.md): `stale` was lifted before a window had caught up
- [stale-nodes-vouch](bugs/stale-nodes-vouch.md): a stale coordinator and an emptied one elected a leader, and a confirmed stop was lost.
- [stale-outlasts-a-return](bugs/stale-outlasts-a-return.md): Windows were marked for longer than their faults explained.
- [stale-outlasts-blackout](bugs/stale-outlasts-blackout.md): The mark was true, so no answer was wrong.
- [stale-relay-curtails-feeder](bugs/stale-relay-curtails-feeder.md): one relay lost its TCP links to the coordinators, and 30 of a feeder's 40 homes were moved.
- [stale-roster-outbids-holder](bugs/stale-roster-outbids-holder.md): A standby lost its TCP links to the coordinators.
- [stale-standby-ends-control](bugs/stale-standby-ends-control.md): A standby lost its TCP links to the coordinators, and missed an order.
- [stall-leaves-liars-alone](bugs/stall-leaves-liars-alone.md): a feeder with 49% of a region's meters lies for 200 ms in every 400, and the region got a false activation.
- [stalled-pair-leaves-windows-unfinal](bugs/stalled-pair-leaves-windows-unfinal.md): after the disks of a feeder's owner and copy had hung for 70 s, the windows that passed the horizon meanwhile stayed `stale` or open for up to 10 minutes.
- [stalled-station-replaces-newer](bugs/stalled-station-replaces-newer.md): an IEC 104 station was paused with +50 kW in its socket.
- [stalled-station-revives-setpoint](bugs/stalled-station-revives-setpoint.md): the station was paused for 12 s, with `--hold-s 5`.
- [stalls-revert-devices](bugs/stalls-revert-devices.md): Three of the relay drills had reversions while the simulator ran 177 to 739 ms late at p99.
- [stand-in-aggregator-deletes-own-history](bugs/stand-in-aggregator-deletes-own-history.md): four aggregators used 82% of `history_bytes`, and two stopped for 8 s.
- [stand-in-shows-short-window](bugs/stand-in-shows-short-window.md): Seed 104022742 of the simulation showed it on 0.5.0, as the only one of 31,000.
- [standby-keeps-old-frequency](bugs/standby-keeps-old-frequency.md): In a region of 24,000 meters, a site was lost a second after a step of 85 mHz.
- [standing-limit-erased](bugs/standing-limit-erased.md): The agent connected, and an inverter with a feed-in limit of 70% went from 3,500 to 5,000 W.
- [starting-value-replaces-power](bugs/starting-value-replaces-power.md): A `Transaction.Begin` value followed the periodic one, and 0 W were saved for 11,040.
- [starved-controllers-swap-regions](bugs/starved-controllers-swap-regions.md): Each handover is a quarter of a second without new commands.
- [starved-gateway-taken-for-dead](bugs/starved-gateway-taken-for-dead.md): `worst-day-eighth` kills one gateway, but gateways were marked as down 17 times, and 14 times with 0.5.0.
- [starves-its-meter](bugs/starves-its-meter.md): A battery takes 450 ms for each answer, and refreshes once a second.
- [station-keeps-old-api-authority](bugs/station-keeps-old-api-authority.md): a station and a follower ran with `--dir` while `rotate api` was carried out by the manual.
- [station-keeps-old-token-key](bugs/station-keeps-old-token-key.md): The operator runs `rotate tokens`, and restarts the coordinators and aggregators.
- [station-lacks-power-without-frequency](bugs/station-lacks-power-without-frequency.md): in a region whose devices measure no frequency, `power_mw` was always 0 and invalid, while the API had 100 kW at full coverage.
- [station-sends-rounded-as-good](bugs/station-sends-rounded-as-good.md): an IEC 104 station that only watches has a viewer's token.
- [status-pairs-epoch-with-old-holder](bugs/status-pairs-epoch-with-old-holder.md): the outside check, once.
- [stolen-node-powers](bugs/stolen-node-powers.md): by reading: every gateway held an archive key that could delete.
- [stop-before-mount-hides-readings](bugs/stop-before-mount-hides-readings.md): both gateways of a feeder started without their disks, acked readings, and stopped.
- [stop-blinds-park](bugs/stop-blinds-park.md): An emergency stop took the coverage of 2,000 inverters to about half, for about 0.5 s on a quick disk.
- [stop-hides-overload](bugs/stop-hides-overload.md): a feeder is overloaded by 20%, and relieved.
- [stop-needs-cluster-file](bugs/stop-needs-cluster-file.md): with `cluster.toml` moved aside, `emergency-stop --dir` said that the folder holds no cluster, and 20 of 20 devices went on.
- [stop-overtakes-slow-limit](bugs/stop-overtakes-slow-limit.md): After a stop, a charger that takes 2 s to save a profile stayed limited for 27 s.
- [stop-waits-for-name-server](bugs/stop-waits-for-name-server.md): the cluster file in the cluster's folder had a host name, and the name server was silent.
- [stopped-fleet-looks-deaf](bugs/stopped-fleet-looks-deaf.md): Ten of a feeder's 200 devices lose their acks for a second, just before the fleet stops sampling.
- [stopping-aggregator-confirms-revocation](bugs/stopping-aggregator-confirms-revocation.md): one aggregator was cut off, so a revocation on the other had to wait 5 s.
- [stopping-aggregator-hides-stop](bugs/stopping-aggregator-hides-stop.md): an aggregator was cut off, and an emergency stop succeeded on the other.
- [storm-feeds-itself](bugs/storm-feeds-itself.md): A storm on a short machine could feed itself
- [storm-long-on-one-copy](bugs/storm-long-on-one-copy.md): readings were on one copy for 17.5 to 18.7 s, where other runs took 5 to 7 s.
- [stray-notice-frees-all](bugs/stray-notice-frees-all.md): while no relay answered, one notice `0x71` with a made-up id had a concentrator let all its devices go direct.
- [stream-keeps-long-tickets](bugs/stream-keeps-long-tickets.md): a stream asked 60 kW of 80 batteries in a region without a schedule, and half of those on each feeder died.
- [stream-keeps-stale](bugs/stream-keeps-stale.md): after 1.5 s of slow links, a live stream marked whole windows `stale` and never sent them again.
- [stream-loses-windows-around-a-pause](bugs/stream-loses-windows-around-a-pause.md): Streams of three aggregators were then held against their queries, under pauses of 1 to 13 s.
- [stream-lost-to-time-step](bugs/stream-lost-to-time-step.md): a setpoint that was streamed after a blackout, before any device was back, was confirmed and never given.
- [stream-retry-gets-other-watts](bugs/stream-retry-gets-other-watts.md): a stream's setpoint of 50 kW was answered with `power_w` 50,000.
- [stream-skips-revisions-after-start](bugs/stream-skips-revisions-after-start.md): a stream went on with an owner that had just started.
- [stream-skips-revisions-in-refill](bugs/stream-skips-revisions-in-refill.md): a stream opened on a restarted aggregator whose refill took seconds.
- [streams-block-failover](bugs/streams-block-failover.md): With a setpoint a second for each of 60 regions, sites 20 ms apart and one coordinator down, takeovers took from 1 s to over 10.
- [streams-block-gateway-failover](bugs/streams-block-gateway-failover.md): each of 60 regions gets a streamed setpoint a second, and the sites are 30 ms apart.
- [stuttering-controller-keeps-lease](bugs/stuttering-controller-keeps-lease.md): a holder that ran for 30 ms in every 200, as under a CPU quota, kept its lease beside a healthy standby.
- [supplement-drifts-apart](bugs/supplement-drifts-apart.md): A supplement or a salvaged file could end up with no holder in common with the file that it adds to
- [supplement-drops-last-copy-in-site](bugs/supplement-drops-last-copy-in-site.md): A returning gateway deleted the only copy in its site
- [suspended-limit-shown-in-force](bugs/suspended-limit-shown-in-force.md): with its region disarmed or the fleet stopped, a feeder's limit is still listed as 120 kW while the feeder carries 297.
- [taken-connection-strands-unit](bugs/taken-connection-strands-unit.md): Two inverters share an address that takes two connections.
- [takeover-drops-limit-of-unheard-feeder](bugs/takeover-drops-limit-of-unheard-feeder.md): an idle feeder's loads stopped, and 8 s later the lease holder was killed.
- [takeover-uncounts-new-tickets](bugs/takeover-uncounts-new-tickets.md): After a site's cut, the successor's first command named up to 39 tickets fewer than the last holder's had.
- [takes-other-unit](bugs/takes-other-unit.md): While unit 1 restarted, the agent moved to unit 2 for good, steered it, and saved its power under unit 1's device.
- [takes-solar-for-battery](bugs/takes-solar-for-battery.md): Two solar inverters have no battery.
- [tapering-car-counts-as-delivered](bugs/tapering-car-counts-as-delivered.md): A car tapered to 7 A under a limit of 15 A.
- [tear-forgotten](bugs/tear-forgotten.md): A second blackout could hide that a log had been torn
- [tentative-loss-shown-short](bugs/tentative-loss-shown-short.md): the coordinators stopped 30 s before the rest, and both of a feeder's gateways returned with new disks.
- [tentative-restore-backdates-enrolment](bugs/tentative-restore-backdates-enrolment.md): after a restore at a tentative time, an enrolment counted from the time of the backup, and changed `final` windows.
- [tentative-restore-cuts-exports](bugs/tentative-restore-cuts-exports.md): After a restore, exports ended at the tentative time
- [tentative-restore-cuts-pages](bugs/tentative-restore-cuts-pages.md): restored coordinators started 8 s before the other nodes, one gateway had lost its disk, and the operator resumed before any device was heard.
- [tentative-restore-hides-loss](bugs/tentative-restore-hides-loss.md): the coordinators were restored 8 s before the other nodes started.
- [tentative-restore-outranks-nothing](bugs/tentative-restore-outranks-nothing.md): after a restore at a tentative time, a returning controller stopped the fleet again, and the archive kept the undone roster.
- [tentative-restore-stretches-recalled-loss](bugs/tentative-restore-stretches-recalled-loss.md): when a restore's tentative time ended, a loss that a memo or the manifest had brought back was stretched up to the present.
- [tentative-time-cuts-loss-short](bugs/tentative-time-cuts-loss-short.md): the coordinators stopped 40 s before the rest, and both gateways of a feeder came back with new disks before any device.
- [test-runs-on-under-a-sale](bugs/test-runs-on-under-a-sale.md): FCR-N was sold during a sine test.
- [theft-blocks-roll-of-keys](bugs/theft-blocks-roll-of-keys.md): one of two aggregators was removed, as after a theft.
- [thiefs-order-outlives-key](bugs/thiefs-order-outlives-key.md): a device that took a key list without a thief's key went on with his last order, for up to 2 s.
- [third-copy-pushes-history-out](bugs/third-copy-pushes-history-out.md): in a test, half of the history that `readings_bytes` allows was deleted while some files had a third copy.
- [thousands-read-as-decimals](bugs/thousands-read-as-decimals.md): a schedule with commas between its fields has `950.5` MW in one row and `"1,200"` in the next, as an English spreadsheet saves them.
- [three-pairs-leave-windows-unfinal](bugs/three-pairs-leave-windows-unfinal.md): after a feeder had had all three pairs of three gateways, and none could hand over, some windows stayed open until the period was sealed.
- [ticketless-devices-hide-mute-ones](bugs/ticketless-devices-hide-mute-ones.md): It is what is left of unheard-devices-overshoot-dispatch.
- [ticketless-devices-hide-rising-demand](bugs/ticketless-devices-hide-rising-demand.md): It is what is left of ticketless-devices-hide-mute-ones, whose fix was only for dispatches.
- [ticketless-devices-make-dispatch-missed](bugs/ticketless-devices-make-dispatch-missed.md): eight of 40 batteries reach only their gateway, and eight others only their relays.
- [time-unsure-dropped-by-clients](bugs/time-unsure-dropped-by-clients.md): The wall clocks are set back in a power cut, so `status` and the API mark the windows `time_unsure`.
- [tiny-region-loses-control](bugs/tiny-region-loses-control.md): The manual listed it as a limit.
- [tiny-size-limit](bugs/tiny-size-limit.md): `readings_bytes = 22` passed `init`, and sealed files were deleted within seconds.
- [torn-raft-logs-wait-for-good](bugs/torn-raft-logs-wait-for-good.md): a power cut left the last write of two coordinators with its size and its first sector.
- [torn-scale-factor](bugs/torn-scale-factor.md): A solar inverter of 5000 W feeds in 3260 to 3290 W.
- [tripped-feeders-end-control](bugs/tripped-feeders-end-control.md): when most of a region's feeders tripped and the frequency stepped, the rest got no command for a minute.
- [tripped-inverters-block-relief](bugs/tripped-inverters-block-relief.md): on a feeder with a limit of 15 kW, 20 homes drew 50 kW and ten fed in 40 kW.
- [tripped-solar-hides-overload](bugs/tripped-solar-hides-overload.md): Three inverters tripped, and showed 0 W at 0 Hz.
- [tunnel-drops-callers](bugs/tunnel-drops-callers.md): 1,500 devices call a tunnel at once.
- [tunnel-refused-in-1970](bugs/tunnel-refused-in-1970.md): `examples/device.py` runs on a computer whose date is 1970.
- [tunnel-reload-strands-devices](bugs/tunnel-reload-strands-devices.md): Six devices use a tunnel, beside 30 direct ones.
- [twin-acked-not-saved](bugs/twin-acked-not-saved.md): A second device with one id was acked, and not saved
- [twin-waits-for-absent-holder](bugs/twin-waits-for-absent-holder.md): Left at first for an absent owner.
- [twins-acked-not-saved-after-gateway-pause](bugs/twins-acked-not-saved-after-gateway-pause.md): After a gateway's pause, two devices with one id were both acked for one slot
- [twins-get-each-others-acks-at-concentrator](bugs/twins-get-each-others-acks-at-concentrator.md): with pairs of devices that share an id behind a concentrator that stalled for 3 s, 1% of the acked readings were not saved.
- [two-line-address-refused](bugs/two-line-address-refused.md): an enrolment whose own column had an address on two lines, with a comma, was refused with "a quotation mark takes in the lines below".
- [two-line-note-refuses-recording](bugs/two-line-note-refuses-recording.md): a frequency recording with a quoted note on two lines was refused, with `"see the log\\"" is not a time like those of the other rows`.
- [two-readings-one-slot](bugs/two-readings-one-slot.md): A slot took a second reading while a former holder had the first
- [two-units-one-connection](bugs/two-units-one-connection.md): The config names units 1 and 2 at one address, which takes one connection.
- [two-wrong-values-move-median](bugs/two-wrong-values-move-median.md): 24 of 41 meters read 50 Hz, and `median_hz` was 47.
- [unacked-devices-hide-offline-load](bugs/unacked-devices-hide-offline-load.md): a site of 12 kW is offline, and its feeder's limit of 20 kW allows for it.
- [unacked-rival-still-replaces-acked-reading](bugs/unacked-rival-still-replaces-acked-reading.md): A part of two-readings-one-slot.
- [unannounced-key-passes-wait](bugs/unannounced-key-passes-wait.md): It remains of old-key-holder-keeps-region.
- [unbounded-memory](bugs/unbounded-memory.md): 32 MiB of commas in an enrolment took 2.4 GiB.
- [unclearable-charger-is-steered](bugs/unclearable-charger-is-steered.md): A charger had failed 16 clears and was offered all the same.
- [undelivered-dispatch-not-missed](bugs/undelivered-dispatch-not-missed.md): Both relays die during a dispatch of 60 kW.
- [undone-enrolment-ends-final](bugs/undone-enrolment-ends-final.md): It was the lasting half of restore-takes-final-back.
- [undone-move-doubles-readings](bugs/undone-move-doubles-readings.md): ten devices were moved after a backup, and their last acks were lost as the servers stopped.
- [undone-move-drops-backlog](bugs/undone-move-drops-backlog.md): A regression from the fix of undone-move-doubles-readings.
- [ungreeted-park-hides-overload](bugs/ungreeted-park-hides-overload.md): a solar park of 103 kW is just beyond its feeder's rating.
- [unheard-commands-shown-as-none](bugs/unheard-commands-shown-as-none.md): an owner that didn't hear the controllers gave no `basis` and no `limited_feeders`, unmarked, while a setpoint and a limit were in force.
- [unheard-devices-overshoot-dispatch](bugs/unheard-devices-overshoot-dispatch.md): 40 of 100 batteries lost their uplink.
- [unheard-dispatch-marked-missed](bugs/unheard-dispatch-marked-missed.md): 100 batteries give a dispatch of 100 kW.
- [unheard-gateway-hides-refusal](bugs/unheard-gateway-hides-refusal.md): A moved device is refused under its former seat, and that seat's gateway then hangs.
- [unheard-inverters-hide-weak-relief](bugs/unheard-inverters-hide-weak-relief.md): chargers gave 70% of their claim, beside inverters that reached no gateway and had no headroom up.
- [unheard-moved-devices-add-to-dispatch](bugs/unheard-moved-devices-add-to-dispatch.md): 8 devices that reached their relays and no gateway were moved during a dispatch of 30 kW.
- [unheard-overload-seen-late](bugs/unheard-overload-seen-late.md): if demand rises among devices whose readings have just begun to be lost, the overload is seen after up to 6.5 s.
- [unheard-relief-overloads-other-way](bugs/unheard-relief-overloads-other-way.md): 35 of 50 relieved batteries lost their uplink.
- [unit-restarts-at-once](bugs/unit-restarts-at-once.md): The agent's unit and `nordlicht-.service.d` are put side by side, as the manual says.
- [unknown-load-waives-force](bugs/unknown-load-waives-force.md): just after its gateway was killed, a feeder that drew 20 kW took a limit of 500 W without `--force`.
- [unknown-megawatts-as-zero](bugs/unknown-megawatts-as-zero.md): Unknown megawatts were shown as 0
- [unnoted-mount-hides-readings](bugs/unnoted-mount-hides-readings.md): The fix of stop-before-mount-hides-readings had left it.
- [unprompted-device-stops-late](bugs/unprompted-device-stops-late.md): a revoked device's gateway has missed the revocation, and no prompt reaches the device.
- [unreachable-gateway-blocks-export](bugs/unreachable-gateway-blocks-export.md): Gateways 0 and 1 have a feeder's readings.
- [unread-payloads](bugs/unread-payloads.md): Five MQTT meters send 840 W as `00840.0`, `+840`, `840 W`, `{"1.7.0": 840}`, and in JSON that has `nan` in another field.
- [unsaved-stop-yields-to-older-resume](bugs/unsaved-stop-yields-to-older-resume.md): 0.5.0 has it too, and the fix of full-disks-block-emergency-stop leaves it.
- [unseen-load-erased-by-another](bugs/unseen-load-erased-by-another.md): a site of 8 kW has reached only relays, and goes offline.
- [unseen-load-lost-at-takeover](bugs/unseen-load-lost-at-takeover.md): a site of 8 kW has reached only relays, and goes offline.
- [unseen-load-lost-with-controllers](bugs/unseen-load-lost-with-controllers.md): a site of 8 kW has reached only relays, and goes offline.
- [unseen-offline-load-is-forgotten](bugs/unseen-offline-load-is-forgotten.md): 400 of a feeder's 1,000 devices have reached a relay and no gateway, and go offline.
- [unsold-quarter-settled](bugs/unsold-quarter-settled.md): After one sold quarter of FCR-D, the next had a row with `committed_mw` 0.06 and under 0.35 `commanded_s`.
- [untold-standby-drops-relief](bugs/untold-standby-drops-relief.md): 30 batteries would draw 75 kW, and were relieved to their feeder's limit of 25 kW.
- [up-hangs-on-copied-folder](bugs/up-hangs-on-copied-folder.md): on a copy of its folder, `up` only repeated "waiting for an aggregator to answer".
- [up-mishandles-edited-cluster-file](bugs/up-mishandles-edited-cluster-file.md): `up` overwrote a cluster file that had a typo, and put `readings_bytes = 50` in force unasked.
- [upgrade-after-rebuild](bugs/upgrade-after-rebuild.md): 0.3.0 rebuilt a cluster, and the upgrade came before the first snapshot.
- [upgrade-moves-lossy-medians](bugs/upgrade-moves-lossy-medians.md): under 0.6.0, meters that report every 25 ms lost 40% of their frames for 8 s, and that time became `final`.
- [upgrade-names-false-loss](bugs/upgrade-names-false-loss.md): an upgrade named a loss for an earlier restore, after which two gateways had got new disks in turn.
- [upgrade-reopens-old-node-changes](bugs/upgrade-reopens-old-node-changes.md): the founding aggregators had been replaced under 0.3, and one of the present ones stayed down at the upgrade.
- [upgrade-still-moves-final-medians](bugs/upgrade-still-moves-final-medians.md): the frequency swung by 300 mHz, and 9 of 42 meters were stuck.
- [upgrade-undoes-removal](bugs/upgrade-undoes-removal.md): after the upgrade a removed gateway was back, and every later change of the catalogue was void.
- [upgrading-restore-names-false-loss](bugs/upgrading-restore-names-false-loss.md): removal-hides-loss-after-restore names it as a cost, but neither the changelog nor the known issues did.
- [versioned-bucket-keeps-expired](bugs/versioned-bucket-keeps-expired.md): the manual asked for versioning, and for no rule that deletes.
- [viewer-cannot-export-windows](bugs/viewer-cannot-export-windows.md): with a viewer's token, `export windows --by region` and `report` exit 2: "exact windows can show a household".
- [viewer-chart-shows-no-activation](bugs/viewer-chart-shows-no-activation.md): A regression from the fix of viewer-reads-reserve-from-activation: 0.5.0 passes the case.
- [viewer-console-frozen](bugs/viewer-console-frozen.md): CI, as two console tests that timed out.
- [viewer-reads-a-household](bugs/viewer-reads-a-household.md): In a region with one battery, a viewer read its exact charge in `energy.up_wh`.
- [viewer-reads-demand-from-bounds](bugs/viewer-reads-demand-from-bounds.md): The bound of a feeder with one home gave that home's demand within 20 W.
- [viewer-reads-demand-from-commands](bugs/viewer-reads-demand-from-commands.md): a feeder has one home, and a setpoint holds it at its limit.
- [viewer-reads-reserve-from-activation](bugs/viewer-reads-reserve-from-activation.md): The fix of viewer-reads-a-household leaves it.
- [viewer-sees-households](bugs/viewer-sees-households.md): by reading: a feeder or class of one device, and the difference of two revisions, gave a viewer one household's power.
- [viewer-status-hides-limits](bugs/viewer-status-hides-limits.md): A regression from the fix of viewer-reads-demand-from-bounds: 0.5.0 passes the case.
- [wait-ignores-broken-relay-path](bugs/wait-ignores-broken-relay-path.md): Cut the path between the controllers and one of two relays.
- [wait-ignores-cut-gateway-pair](bugs/wait-ignores-cut-gateway-pair.md): Two of three gateways can't reach each other.
- [wait-ignores-full-gateway](bugs/wait-ignores-full-gateway.md): The disk of one of three gateways fills slowly, to 0 bytes.
- [wait-ignores-missed-keys](bugs/wait-ignores-missed-keys.md): one relay misses steps 1 and 2 of `rotate devices`, here because it gets SIGHUP in place of a restart.
- [wait-misses-cut-of-many-gateways](bugs/wait-misses-cut-of-many-gateways.md): It remained of wait-ignores-cut-gateway-pair.
- [wait-passes-mute-relay-again](bugs/wait-passes-mute-relay-again.md): The wait passed a mute relay again
- [wait-passes-unheard-gateway](bugs/wait-passes-unheard-gateway.md): a gateway came back from a restart with a public port that lets nothing out.
- [wait-passes-unreached-relay](bugs/wait-passes-unreached-relay.md): Each relay came back from its restart without its public port.
- [waiting-devices-overshoot-relief](bugs/waiting-devices-overshoot-relief.md): a feeder whose demand steps from 20 to 80% of its limit is rightly told to push less.
- [waiting-inverters-inflate-ffr](bugs/waiting-inverters-inflate-ffr.md): inverters with no headroom up stated a wait.
- [waking-battery-released](bugs/waking-battery-released.md): A regression of the fix for offers-idle-inverter.
- [way-back-destroys-readings](bugs/way-back-destroys-readings.md): Going back to 0.4 destroyed the readings of 0.5
- [way-back-stops-acks](bugs/way-back-stops-acks.md): before format 6, the coordinators went back to 0.5.1 first, and `status --wait` passed each step.
- [way-back-undoes-rotation](bugs/way-back-undoes-rotation.md): upgrade from 0.5.0, take the three steps of `rotate command`, and go back by upgrading.md.
- [weak-relief-counts-as-missed](bugs/weak-relief-counts-as-missed.md): 30 batteries give 80% of what they claim, and one of their two feeders is relieved.
- [weak-relief-hides-a-miss](bugs/weak-relief-hides-a-miss.md): 30 batteries give 80% of what they claim, and one of their two feeders is relieved.
- [whole-day-books-one-quarter](bugs/whole-day-books-one-quarter.md): three rows such as `0,FCR-N,2027-01-12,0.004`, without `until`, gave exit 0 and booked 0.75 of 72 hours.
- [windows-count-one-disk](bugs/windows-count-one-disk.md): It is what was left of final-counted-from-one-of-two-logs.
- [windows-late](bugs/windows-late.md): the audit of three drills with faults.
- [windows-stay-fallen-after-return](bugs/windows-stay-fallen-after-return.md): the outside check, on a machine with eight runnable threads a core.
- [withheld-for-good](bugs/withheld-for-good.md): A window stayed `stale` though it was published whole
- [withheld-window-forgotten](bugs/withheld-window-forgotten.md): Acked readings were missing from a window that was not `stale`
- [woken-aggregator-hides-stop](bugs/woken-aggregator-hides-stop.md): an aggregator was paused and then cut off, and an emergency stop succeeded on the other.
- [woken-aggregator-old-status](bugs/woken-aggregator-old-status.md): the outside check, once.
- [woken-aggregator-shows-old-command](bugs/woken-aggregator-shows-old-command.md): an aggregator was paused for 7 s, and all controllers died one second in.
- [wrong-unit-curtails-feeder](bugs/wrong-unit-curtails-feeder.md): It came with the fix of lowered-limit-hides-large-device.
- [xdp-sends-no-checksum](bugs/xdp-sends-no-checksum.md): Cause: datagrams that left through AF_XDP had a UDP checksum of 0, as IPv4 allows.
- [xdp-wait-uses-up-locked-memory](bugs/xdp-wait-uses-up-locked-memory.md): A node that waited for its AF_XDP queue, as after a restart, could fail with "it must be allowed to lock 1 MB of memory for each queue", though it was allowed …
- [young-cluster-believes-wall-clocks](bugs/young-cluster-believes-wall-clocks.md): a new cluster acked its first readings and lost power.
