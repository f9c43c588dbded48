# What became of each bug

These are the bugs that were known in 0.3.0, and those found on the way to 0.4.0, some of them caused by a fix. Each has its entry in `bug-NAME.md`.
Those that are tried and failed, or not reached, are the README's [known issues](../README.md#known-issues).

## Not reached (2)

`empty-window-stays-stale`, `moved-backlog-waits-for-a-coordinator`

## Tried and failed (24)

Narrowed, and still open in part (the README has `mixed-intervals` under `two-readings-one-slot`):

`false-loss`, `full-disk-trims-only-copy-in-its-site`, `loops-miss-rarely`, `loops-ring-with-dead-time`, `megawatts-lost`, `minority-moves-region`, `mixed-intervals`,
`mute-relay-counts-as-survivor`, `restarted-controller-triples-deaf-feeders-load`, `restore-strands-moved-devices`, `rollback-unnoticed`, `slow-meters-late`, `stale-nodes-vouch`,
`time-wrong-after-blackout`, `torn-tail-unnoticed`, `twin-waits-for-absent-holder`, `two-readings-one-slot`, `unacked-rival-still-replaces-acked-reading`, `worst-day-collapses`

A remedy was tried and undone:

`direct-devices-lag-swings`, `loss-names-sound-time`, `site-loss-late`, `slow-start-after-clock-step`

No remedy was built, since the entry argues that none keeps every promise:

`readded-gateway-supplements-final-windows`

## Not a bug (1)

`rehearsed-restore-stops-real-fleet`

So is one part each of `small-wrong-answers` and `sound-feeders-stale-for-good`. Five seeds of the simulation still fail, since [their runs end too soon](bug-slow-sealing.md).

## Fixed (312)

Where an entry has a paragraph "Left", that says what its fix doesn't cover.

`acked-below-trim-mark`, `address-taken-for-a-row`, `adjoining-exports-lose-a-minute`, `aggregator-removal-leaves-history-in-one-site`, `archive-not-scrubbed`,
`archive-upkeep-fails-unseen`, `asked-keeps-missed-commands`, `checks-loosened`, `chunk-at-horizon-stays-open`, `cold-start-elects-nobody`, `command-gap-edges-unchecked`,
`command-not-logged`, `concentrator-deadlocks-on-swapped-addresses`, `concentrator-dies-in-a-storm`, `concentrator-drops-commands`, `concentrator-strands-devices`,
`console-misleads`, `copied-roster`, `cut-off-aggregator-old-settings`, `cut-off-site-shows-zero-unmarked`, `cut-through-sites-shows-zero-unmarked`, `dark-feeders-outvote`,
`dead-disk-counts-as-copy`, `dead-disk-one-copy-for-good`, `dead-gateway-cannot-be-removed`, `dead-token-works`, `deadline-before-signature`, `deaf-relay-counts-as-survivor`,
`deaf-relay-stops-small-region`, `delete-reply-crash`, `deleted-raft-log`, `device-sleeps-for-good`, `disk-mounted-again`, `dispatch-dips-when-devices-move`, `dispatch-doubles`,
`dispatch-falls-short`, `dispatch-mislearns-against-frequency`, `dispatch-misreads-changes`, `dispatch-pushes-wrong-way`, `dispatch-retry-acts-twice`,
`dispatch-short-after-early-takeover`, `dispatch-winds-up`, `documented-setup-fails`, `downgrade-loses-readings`, `drain-moves-recent-copies-into-one-site`,
`empty-range-has-a-window`, `empty-region-alerts`, `empty-windows-stale-for-good`, `ended-drains-block-enrolment`, `enrolment-409-while-pair-away`,
`enrolment-counts-from-the-past`, `enrolment-drops-rows-in-silence`, `epochs-run-out`, `example-device-needs-one-ip-version`, `export-from-0-and-hangup`,
`export-omits-feeder-enrolled-while-it-waits`, `export-omits-undone-feeder`, `export-panics`, `export-short`, `failed-order-forgotten`, `failed-rotation-skips-a-step`,
`false-health`, `far-nodes-tell-no-time`, `fast-devices-shorten-current-window`, `fast-meters-outvote-median`, `feeder-under-its-limit-is-curtailed`,
`files-of-cut-off-majority-lost-after-restore`, `final-before-late-commit`, `final-late-after-pause`, `final-too-soon`, `final-window-changes-after-cut`,
`final-windows-lack-unreachable-holders-readings`, `final-with-old-roster`, `forced-removal-leaves-copies-in-one-site`, `forced-removal-skips-copying`,
`foreign-disk-expires-history`, `former-owners-acks-short-unmarked`, `founders-wait-for-time`, `full-disk-gives-twin-second-reading`, `full-gateway-never-gets-room`,
`good-copy-deleted`, `handover-slips`, `history-holes-unmarked`, `history-slow-to-return`, `horizon-edge-stale`, `huge-count-overflows`, `ignored-parameters`,
`init-again-keeps-first-addresses`, `init-takes-what-node-add-refuses`, `judge-misses-slow-takeover`, `judges-blind`, `judges-false-alarms`, `large-stream-lifts-marks-too-slowly`,
`lasting-admin-token`, `late-reader-blames-stream`, `late-simulator-judged-wrong-way`, `level-copy-keeps-windows-stale`, `limit-counts-heads-not-watts`,
`limit-curtails-after-blips`, `limit-curtails-overruling-feeder`, `limit-dropped`, `limit-lost-with-offline-devices`, `limit-misses-late-large-device`,
`limit-overloads-feeder-with-few-running`, `limit-rings`, `limit-rings-on-lossy-links`, `limit-rings-with-offline-devices`, `limit-settles-too-low`, `limit-takes-dip-for-headroom`,
`limit-takes-stale-loads`, `limit-winds-up-while-disarmed`, `list-out-of-order-panics`, `loop-estimate-omits-a-hop`, `loop-slow-never-ends`, `loss-stays-after-node-add`,
`loss-stays-under-retention`, `made-up-loss-stays`, `memo-brings-back-endless-loss`, `memo-of-rolled-back-start-wins`, `mended-holes-told-again`,
`mending-not-retried-after-read-errors`, `mending-overwrites-unreadable-copy`, `moved-coordinators-strand-restarts`, `moved-coordinators-wedge`, `moved-device-refused`,
`moved-devices-overload-new-feeder`, `moved-refusals-never-shown`, `nearly-dark-feeder-outvotes`, `needless-restore-stop`, `node-add-acts-twice`, `node-add-needs-an-aggregator`,
`old-catalogue-claims-copies`, `old-firmware-alert-never-ends`, `old-map-outlives-restore`, `old-roster-acks`, `old-starts-reopen-replays`, `old-windows-short-after-long-cut`,
`one-bit-in-each-copy`, `one-bit-in-each-log-false-loss`, `one-copy-shown-before-loss`, `one-damage-fills-list-of-losses`, `one-device-feeders-revert-with-one-relay`,
`one-feeder-cut-from-owner-never-moves`, `one-relay-paces-for-two`, `orderly-restart-fails-command-export`, `outage-sets-files-aside`, `outdated-config-splits-restore`,
`own-check-pauses`, `page-by-old-catalogue`, `page-by-old-roster`, `pages-short-after-restore`, `pair-in-one-site-by-choice`, `pause-overloads-gateways`,
`power-files-unpruned-and-unread`, `queries-block-status`, `query-never-reports-bad-object`, `quota-never-rises`, `ramped-dispatch-never-gauged`, `read-errors-destroy-data`,
`read-errors-empty-raft-log`, `readded-gateway-leaves-windows-unfinal`, `readings-before-founding-unpaged`, `readings-survive-overstated`, `rebuild-chooses-rehearsal`,
`rebuild-forgets-undone-move`, `rebuild-founds-the-first-fleet`, `rebuild-loses-a-region`, `rebuild-loss-reaches-into-future`, `rebuild-misses-objects`,
`rebuild-passes-damaged-object`, `rebuild-takes-older-roster`, `rebuild-takes-undone-roster`, `rebuild-too-large`, `rebuilt-cluster-deletes-unmarked`, `recount-hides-commands`,
`recount-stops-at-windows-age`, `regions-beyond-100`, `rehearsal-deletes`, `rehearsal-keeps-gateway-key`, `rehearsal-pollutes-archive`, `relief-after-lost-commands`,
`remount-hides-torn-tail`, `removal-leaves-copies-in-one-site`, `removal-trusts-unread-archive-object`, `removed-pair-leaves-windows-stale`, `repeated-removal-hides-loss`,
`replaced-api-key-trusted`, `replaced-binary-cannot-start-again`, `replaced-devices-shrink-push-for-good`, `replaced-gateway-still-heard`, `replaced-pair-acks-unseen`,
`replacing-a-gateway-deletes-history`, `replicas-diverge`, `report-says-no-power-was-asked`, `report-sum-takes-unknown-asked-for-zero`, `restart-rewrites-past-reserve`,
`restarted-drainer-leaves-copies-in-one-site`, `restarted-gateways-take-old-roster`, `restore-beside-cut-off-gateways-short-unmarked`, `restore-calls-saved-time-off`,
`restore-changes-final-windows`, `restore-condemns-sound-logs`, `restore-drops-doubt-of-list`, `restore-drops-new-feeder`, `restore-false-loss-of-replaced-pair`,
`restore-forgets-named-loss`, `restore-from-before-rebuild`, `restore-hides-loss`, `restore-hides-reinstated-readings`, `restore-keeps-gone-coordinators`,
`restore-keeps-old-sites`, `restore-on-empty-archive-hides-loss`, `restore-orphans-archived-period`, `restore-pages-still-short`, `restore-serves-old-coordinators`,
`restore-then-new-disks-false-loss`, `restore-then-partner-lost`, `restore-widens-salvaged-loss`, `restore-without-archive-orphans-it`, `returned-disk-fails-again`,
`revision-stays-fallen-until-supplement`, `revoked-device-obeys-beside-dead-relay`, `revoked-device-obeys-on-detour`, `revoked-joins`, `revoked-token-returns-with-old-map`,
`revoked-token-works-after-aggregator-added`, `revoked-token-works-after-nodes-change`, `roster-doubt-reaches-too-far`, `salvage-ends-mending`, `sealing-stalls`,
`secrets-in-clear`, `segment-missing`, `set-aside-never-grants`, `setpoint-lost-to-time-step`, `shared-votes-undo-odd-seats`, `short-windows-just-after-restore`,
`silent-feeder-costs-commits`, `size-limit-deletes-before-recount`, `size-limit-keeps-no-new-windows`, `slow-return-after-blackout`, `slow-transfers-never-end`, `small-guards`,
`small-region-reverts`, `small-wrong-answers`, `sound-feeders-stale-for-good`, `stale-audit`, `stale-lifted-before-recount`, `stale-lifted-by-a-move`, `stale-lifted-early`,
`stalled-pair-leaves-windows-unfinal`, `status-pairs-epoch-with-old-holder`, `stolen-node-powers`, `storm-feeds-itself`, `stream-keeps-stale`, `stream-skips-revisions-after-start`,
`supplement-drifts-apart`, `supplement-drops-last-copy-in-site`, `tear-forgotten`, `tentative-restore-backdates-enrolment`, `tentative-restore-cuts-exports`,
`tentative-restore-cuts-pages`, `tentative-restore-hides-loss`, `tentative-restore-outranks-nothing`, `tentative-restore-stretches-recalled-loss`, `third-copy-pushes-history-out`,
`three-pairs-leave-windows-unfinal`, `tiny-size-limit`, `torn-raft-logs-wait-for-good`, `twin-acked-not-saved`, `twins-acked-not-saved-after-gateway-pause`,
`twins-get-each-others-acks-at-concentrator`, `two-wrong-values-move-median`, `unbounded-memory`, `unheard-commands-shown-as-none`, `unknown-load-waives-force`,
`unknown-megawatts-as-zero`, `up-mishandles-edited-cluster-file`, `upgrade-after-rebuild`, `upgrade-names-false-loss`, `upgrade-reopens-old-node-changes`,
`upgrade-still-moves-final-medians`, `upgrade-undoes-removal`, `viewer-console-frozen`, `viewer-sees-households`, `windows-late`, `windows-stay-fallen-after-return`,
`withheld-for-good`, `woken-aggregator-old-status`

What these leave is among the README's [limits](../README.md#limits):

`coordinator-returns-after-restore`, `enrolment-blocks-stop-on-slow-link`, `limit-counts-on-relief-that-is-not-given`, `limit-passed-after-outage`, `old-resume-lifts-stop`,
`restore-strands-devices`

These are told in another bug's entry, which is linked:

[backlog-past-horizon-short-unmarked](bug-horizon-edge-stale.md), [blank-chunk-stale-after-sealing](bug-horizon-edge-stale.md),
[export-takes-stale-page-over-whole](bug-asked-keeps-missed-commands.md), [failover-still-waives-force](bug-unknown-load-waives-force.md),
[first-node-in-second-site-passes-orders](bug-revoked-token-works-after-nodes-change.md), [idle-relay-keeps-loop-slow](bug-loop-slow-never-ends.md),
[many-regions-drop-remade-megawatts](bug-megawatts-lost.md), [minutes-not-recounted-beyond-seconds-age](bug-recount-stops-at-windows-age.md),
[mistaken-gateway-cannot-be-removed](bug-dead-gateway-cannot-be-removed.md), [reconnected-aggregator-refuses-enrolment](bug-final-window-changes-after-cut.md),
[report-takes-log-gap-for-no-command](bug-asked-keeps-missed-commands.md), [restart-forgets-owed-megawatts](bug-megawatts-lost.md),
[reused-feeder-number-hides-undone-feeder](bug-export-omits-undone-feeder.md), [revoked-token-returns-after-most-nodes-restart](bug-revoked-token-returns-with-old-map.md),
[revoked-token-works-after-missed-restore](bug-revoked-token-returns-with-old-map.md), [revoked-token-works-after-nodes-replaced](bug-revoked-token-works-after-nodes-change.md),
[two-cut-off-sites-show-zero-unmarked](bug-cut-off-site-shows-zero-unmarked.md), [upgrade-changes-final-medians](bug-two-wrong-values-move-median.md)
