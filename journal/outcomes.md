# What became of each bug

These are the bugs that were known in 0.3.0, and those found on the way to 0.4.0, some of them caused by a fix. Each of the 373 entries `bugs/NAME.md` is listed once.
Those that are tried and failed, or not reached, are the README's [known issues](../docs/known-issues.md).

## Not reached (7)

`arrived-devices-stay-awaited`, `enrolment-dips-dispatch`, `exchanged-off-devices-cut-dispatch`,
`remounted-disk-supplements-final-windows`, `restore-salvages-no-unlisted-file`, `revision-falls-after-blackout`, `unheard-moved-devices-add-to-dispatch`

## Tried and failed (29)

Narrowed, and still open in part (22). The README has the one about mixed intervals in the line of two readings for one slot:

`false-loss`, `full-disk-trims-only-copy-in-its-site`, `loops-miss-rarely`, `loops-ring-with-dead-time`, `lowered-limit-ignored-without-loads`, `megawatts-lost`,
`minority-moves-region`, `mixed-intervals`, `mute-relay-counts-as-survivor`, `reserve-counts-room-kept-for-others`, `restarted-controller-triples-deaf-feeders-load`,
`restore-strands-moved-devices`, `rollback-unnoticed`, `slow-meters-late`, `slow-sealing`, `stale-nodes-vouch`, `time-wrong-after-blackout`, `torn-tail-unnoticed`,
`twin-waits-for-absent-holder`, `two-readings-one-slot`, `unacked-rival-still-replaces-acked-reading`, `worst-day-collapses`

A remedy was tried and undone (5):

`direct-devices-lag-swings`, `loss-names-sound-time`, `revision-stays-fallen-until-supplement`, `site-loss-late`, `slow-start-after-clock-step`

No remedy was built, since the entry argues that none keeps every promise, or that its price is too high (2):

`final-median-differs`, `readded-gateway-supplements-final-windows`

## Not a bug (1)

`rehearsed-restore-stops-real-fleet`

So is one part each of the entries on [small wrong answers](bugs/small-wrong-answers.md) and [sound feeders](bugs/sound-feeders-stale-for-good.md), which count as fixed.

## Fixed (336)

What these leave or cost is among the README's [limits](../README.md#limits) (10):

`coordinator-returns-after-restore`, `enrolment-blocks-stop-on-slow-link`, `limit-counts-on-relief-that-is-not-given`, `limit-passed-after-outage`, `old-resume-lifts-stop`,
`put-off-backlog-waits-for-a-coordinator`, `restore-hides-loss-of-pair-in-one-site`, `restore-on-empty-archive-hides-loss`, `restore-strands-devices`,
`shared-votes-count-idle-seats`

These entries have a paragraph "Left", which says what the fix doesn't cover (94). Unless it links to a known issue, no test is expected to fail for that:

`archive-not-scrubbed`, `archive-upkeep-fails-unseen`, `asked-keeps-missed-commands`, `checks-loosened`, `cut-control-path-counts-as-survivor`,
`cut-lease-path-counts-as-survivor`, `dead-disk-counts-as-copy`, `dead-relay-counts-off-devices`, `dead-token-works`, `deaf-relay-counts-as-survivor`,
`deaf-relay-stops-small-region`, `dispatch-judged-by-old-settings`, `dispatch-mislearns-against-frequency`, `dispatch-misreads-changes`, `documented-setup-fails`,
`downgrade-loses-readings`, `empty-key-swallows-orders`, `enrolled-devices-overload-feeder`, `failed-order-forgotten`, `failed-rotation-skips-a-step`,
`fast-devices-shorten-current-window`, `fast-meters-outvote-median`, `files-of-cut-off-majority-lost-after-restore`, `final-counted-from-one-of-two-logs`,
`final-counts-readings-of-a-lost-disk`, `final-window-changes-after-cut`, `history-slow-to-return`, `judges-blind`, `judges-false-alarms`,
`last-stray-leaves-final-windows-short`, `lasting-admin-token`, `limit-curtails-overruling-feeder`, `limit-lost-with-offline-devices`, `limit-misses-late-large-device`,
`lost-detour-strands-backlog`, `made-up-loss-stays`, `mistyped-row-between-quotes`, `move-dips-dispatch-beside-off-devices`, `move-into-vacated-seats-overloads-feeder`,
`moved-backlog-waits-for-a-coordinator`, `moved-coordinators-strand-restarts`, `moved-coordinators-wedge`, `moved-device-refused`, `moved-devices-overload-new-feeder`,
`moved-voters-overload-feeder`, `needless-restore-stop`, `off-devices-end-limit-of-unheard-feeder`, `old-map-outlives-restore`, `old-roster-acks`, `old-starts-reopen-replays`,
`old-windows-short-after-long-cut`, `one-bit-in-each-copy`, `one-bit-in-each-log-false-loss`, `one-copy-shown-before-loss`, `one-damage-fills-list-of-losses`,
`one-device-feeders-revert-with-one-relay`, `one-feeder-cut-from-owner-never-moves`, `orderly-restart-fails-command-export`, `outdated-config-splits-restore`,
`power-files-unpruned-and-unread`, `read-errors-destroy-data`, `read-errors-empty-raft-log`, `rebuild-chooses-rehearsal`, `rebuild-founds-the-first-fleet`,
`rebuild-misses-objects`, `rebuild-takes-older-roster`, `rebuild-too-large`, `rehearsal-pollutes-archive`, `replaced-api-key-trusted`, `replacing-a-gateway-deletes-history`,
`replicas-diverge`, `restarted-drainer-leaves-copies-in-one-site`, `restarted-gateways-take-old-roster`, `restore-condemns-sound-logs`, `restore-false-loss-of-replaced-pair`,
`restore-hides-damaged-file`, `restore-on-older-archive-hides-loss`, `revoked-device-obeys-on-detour`, `revoked-token-works-after-nodes-change`, `set-aside-never-grants`,
`setpoint-lost-to-time-step`, `size-limit-deletes-before-recount`, `small-guards`, `stand-in-aggregator-deletes-own-history`, `stolen-node-powers`,
`stream-loses-windows-around-a-pause`, `tentative-restore-cuts-exports`, `tentative-restore-outranks-nothing`, `twins-get-each-others-acks-at-concentrator`,
`unbounded-memory`, `unknown-load-waives-force`, `upgrade-reopens-old-node-changes`, `viewer-sees-households`, `windows-late`

The rest (232):

`acked-below-trim-mark`, `address-taken-for-a-row`, `adjoining-exports-lose-a-minute`, `aggregator-removal-leaves-history-in-one-site`, `backlog-short-after-two-step-move`,
`chunk-at-horizon-stays-open`, `cold-start-elects-nobody`, `command-gap-edges-unchecked`, `command-not-logged`, `concentrator-deadlocks-on-swapped-addresses`,
`concentrator-dies-in-a-storm`, `concentrator-drops-commands`, `concentrator-strands-devices`, `console-misleads`, `console-says-no-order-while-unknown`, `copied-roster`,
`cut-off-aggregator-old-settings`, `cut-off-site-shows-zero-unmarked`, `cut-through-sites-shows-zero-unmarked`, `dark-feeders-outvote`, `dead-disk-one-copy-for-good`,
`dead-gateway-cannot-be-removed`, `deadline-before-signature`, `delete-reply-crash`, `deleted-raft-log`, `device-sleeps-for-good`, `disk-mounted-again`,
`dispatch-after-resume-refused-for-good`, `dispatch-dips-when-devices-move`, `dispatch-doubles`, `dispatch-falls-short`, `dispatch-pushes-wrong-way`,
`dispatch-retry-acts-twice`, `dispatch-short-after-early-takeover`, `dispatch-winds-up`, `drain-moves-recent-copies-into-one-site`, `empty-archive-judged-before-memos`,
`empty-range-has-a-window`, `empty-region-alerts`, `empty-window-stays-stale`, `empty-windows-stale-for-good`, `ended-drains-block-enrolment`,
`enrol-refuses-address-without-spaces`, `enrolment-409-while-pair-away`, `enrolment-counts-from-the-past`, `enrolment-drops-rows-in-silence`, `epochs-run-out`,
`example-device-needs-one-ip-version`, `export-from-0-and-hangup`, `export-omits-feeder-enrolled-while-it-waits`, `export-omits-undone-feeder`, `export-panics`,
`export-short`, `false-health`, `far-nodes-tell-no-time`, `feeder-under-its-limit-is-curtailed`, `final-before-late-commit`, `final-late-after-pause`, `final-too-soon`,
`final-windows-lack-unreachable-holders-readings`, `final-with-old-roster`, `fleet-activation-of-some-regions`, `forced-removal-leaves-copies-in-one-site`,
`forced-removal-skips-copying`, `foreign-disk-expires-history`, `former-owners-acks-short-unmarked`, `founders-wait-for-time`, `full-disk-gives-twin-second-reading`,
`full-disks-add-to-final-windows`, `full-gateway-never-gets-room`, `good-copy-deleted`, `handover-slips`, `history-holes-unmarked`, `horizon-edge-stale`,
`huge-count-overflows`, `ignored-parameters`, `init-again-keeps-first-addresses`, `init-takes-what-node-add-refuses`, `judge-misses-slow-takeover`,
`large-stream-lifts-marks-too-slowly`, `late-reader-blames-stream`, `late-simulator-judged-wrong-way`, `level-copy-keeps-windows-stale`, `limit-counts-heads-not-watts`,
`limit-curtails-after-blips`, `limit-dropped`, `limit-overloads-feeder-with-few-running`, `limit-rings`, `limit-rings-on-lossy-links`, `limit-rings-with-offline-devices`,
`limit-settles-too-low`, `limit-takes-dip-for-headroom`, `limit-takes-stale-loads`, `limit-winds-up-while-disarmed`, `list-out-of-order-panics`, `loop-estimate-omits-a-hop`,
`loop-slow-never-ends`, `loss-stays-after-node-add`, `loss-stays-under-retention`, `memo-brings-back-endless-loss`, `memo-of-rolled-back-start-wins`,
`mended-holes-told-again`, `mending-not-retried-after-read-errors`, `mending-overwrites-unreadable-copy`, `moved-refusals-never-shown`, `nearly-dark-feeder-outvotes`,
`node-add-acts-twice`, `node-add-needs-an-aggregator`, `old-catalogue-claims-copies`, `old-firmware-alert-never-ends`, `one-relay-paces-for-two`, `outage-sets-files-aside`,
`own-check-pauses`, `page-by-old-catalogue`, `page-by-old-roster`, `pages-short-after-restore`, `pair-in-one-site-by-choice`, `pause-overloads-gateways`,
`queries-block-status`, `query-never-reports-bad-object`, `quota-never-rises`, `raised-limit-returns-at-takeover`, `ramped-dispatch-never-gauged`,
`readded-gateway-leaves-windows-unfinal`, `readings-before-founding-unpaged`, `readings-survive-overstated`, `rebuild-forgets-undone-move`, `rebuild-loses-a-region`,
`rebuild-loss-reaches-into-future`, `rebuild-omits-files-beside-restore`, `rebuild-passes-damaged-object`, `rebuild-takes-undone-roster`, `rebuilt-cluster-deletes-unmarked`,
`recount-counts-one-disk-readings`, `recount-hides-commands`, `recount-stops-at-windows-age`, `regions-beyond-100`, `rehearsal-deletes`, `rehearsal-keeps-gateway-key`,
`relief-after-lost-commands`, `remount-hides-torn-tail`, `removal-leaves-copies-in-one-site`, `removal-trusts-unread-archive-object`, `removal-waits-for-absent-holder`,
`removed-pair-leaves-windows-stale`, `repeated-removal-hides-loss`, `replaced-binary-cannot-start-again`, `replaced-devices-shrink-push-for-good`,
`replaced-gateway-still-heard`, `replaced-pair-acks-unseen`, `replacement-fills-gateways-to-the-limit`, `report-says-no-power-was-asked`,
`report-sum-takes-unknown-asked-for-zero`, `reserve-shrinks-with-devices-off`, `restart-rewrites-past-reserve`, `restore-beside-cut-off-gateways-short-unmarked`,
`restore-calls-saved-time-off`, `restore-changes-final-windows`, `restore-drops-doubt-of-list`, `restore-drops-new-feeder`, `restore-forgets-named-loss`,
`restore-from-before-rebuild`, `restore-hides-loss`, `restore-hides-reinstated-readings`, `restore-keeps-gone-coordinators`, `restore-keeps-old-sites`,
`restore-orphans-archived-period`, `restore-pages-still-short`, `restore-serves-old-coordinators`, `restore-short-while-last-holder-away`, `restore-shuts-out-archived-file`,
`restore-takes-new-disk-for-idle-one`, `restore-then-new-disks-false-loss`, `restore-then-partner-lost`, `restore-then-second-disk-hides-loss`, `restore-widens-salvaged-loss`,
`restore-without-archive-orphans-it`, `retry-with-renewed-token-acts-twice`, `returned-disk-fails-again`, `revoked-device-obeys-beside-dead-relay`, `revoked-joins`,
`revoked-token-returns-with-old-map`, `revoked-token-works-after-aggregator-added`, `roster-doubt-reaches-too-far`, `salvage-ends-mending`, `sealing-stalls`,
`secrets-in-clear`, `segment-missing`, `shared-votes-undo-odd-seats`, `short-windows-just-after-restore`, `silent-feeder-costs-commits`, `size-limit-keeps-no-new-windows`,
`slow-return-after-blackout`, `slow-transfers-never-end`, `small-region-reverts`, `small-wrong-answers`, `sound-feeders-stale-for-good`, `stale-audit`,
`stale-lifted-before-recount`, `stale-lifted-by-a-move`, `stale-lifted-early`, `stalled-pair-leaves-windows-unfinal`, `status-pairs-epoch-with-old-holder`,
`storm-feeds-itself`, `stream-keeps-stale`, `stream-skips-revisions-after-start`, `supplement-drifts-apart`, `supplement-drops-last-copy-in-site`,
`takeover-drops-limit-of-unheard-feeder`, `tear-forgotten`, `tentative-restore-backdates-enrolment`, `tentative-restore-cuts-pages`, `tentative-restore-hides-loss`,
`tentative-restore-stretches-recalled-loss`, `third-copy-pushes-history-out`, `three-pairs-leave-windows-unfinal`, `tiny-size-limit`, `torn-raft-logs-wait-for-good`,
`twin-acked-not-saved`, `twins-acked-not-saved-after-gateway-pause`, `two-wrong-values-move-median`, `unheard-commands-shown-as-none`, `unknown-megawatts-as-zero`,
`up-mishandles-edited-cluster-file`, `upgrade-after-rebuild`, `upgrade-names-false-loss`, `upgrade-still-moves-final-medians`, `upgrade-undoes-removal`,
`viewer-console-frozen`, `windows-stay-fallen-after-return`, `withheld-for-good`, `woken-aggregator-old-status`

## Without an entry of their own (18)

These are fixed too, and are told in the entry that is linked:

[backlog-past-horizon-short-unmarked](bugs/horizon-edge-stale.md), [blank-chunk-stale-after-sealing](bugs/horizon-edge-stale.md),
[export-takes-stale-page-over-whole](bugs/asked-keeps-missed-commands.md), [failover-still-waives-force](bugs/unknown-load-waives-force.md),
[first-node-in-second-site-passes-orders](bugs/revoked-token-works-after-nodes-change.md), [idle-relay-keeps-loop-slow](bugs/loop-slow-never-ends.md),
[many-regions-drop-remade-megawatts](bugs/megawatts-lost.md), [minutes-not-recounted-beyond-seconds-age](bugs/recount-stops-at-windows-age.md),
[mistaken-gateway-cannot-be-removed](bugs/dead-gateway-cannot-be-removed.md), [reconnected-aggregator-refuses-enrolment](bugs/final-window-changes-after-cut.md),
[report-takes-log-gap-for-no-command](bugs/asked-keeps-missed-commands.md), [restart-forgets-owed-megawatts](bugs/megawatts-lost.md),
[reused-feeder-number-hides-undone-feeder](bugs/export-omits-undone-feeder.md), [revoked-token-returns-after-most-nodes-restart](bugs/revoked-token-returns-with-old-map.md),
[revoked-token-works-after-missed-restore](bugs/revoked-token-returns-with-old-map.md), [revoked-token-works-after-nodes-replaced](bugs/revoked-token-works-after-nodes-change.md),
[two-cut-off-sites-show-zero-unmarked](bugs/cut-off-site-shows-zero-unmarked.md), [upgrade-changes-final-medians](bugs/two-wrong-values-move-median.md)
