# Cases that left CI, and cases that now poll

[The decision](../a-gate-that-survives-stalls.md) has the reasons and the runs. [A second reader](0.6-stalls-verdict.md) has checked these changes.

## Moved from CI to `audit/run`

These 160 keep their limits, timing and workload. **The cost is that a commit can break one, and CI won't say so.** Only `audit/run` or `audit/cases/run --timed` does.
A star marks one that has failed in CI or under stalls. The others were moved by reading.

| Its verdict rests on | Cases |
|---|---|
| A measured time, or a deadline of a few seconds | `carried-feeder-disagrees`, `carried-followers-hide-deaf`, `carried-frequency-hides-event`, `carried-meters-end-following`, `drops-busy-release`, `known-liars-reverse-activation`, `late-read-back`, `one-slow-battery-ends-following`, `prequalify-passes-a-dropout`\*, `ramp-starts-unclamped`, `relief-counts-as-missed`, `report-times-from-minute-means`, `restarted-node-waits-for-map`, `schedule-change-drops-control`\*, `shared-line-drops-offer`, `stale-outlasts-fault`, `ticketless-devices-make-dispatch-missed`, `weak-relief-counts-as-missed` |
| How far a gain is learnt in 20 s | `cancelled-dispatch-never-gauged`, `relief-hides-gain`, `weak-relief-hides-a-miss`\* |
| The power that control delivers at a set time, or its windows | `baseline-counts-as-delivered`, `counted-short-curtails-feeder`, `dark-limited-feeder-adds-response`, `move-curtails-beside-offline`, `move-curtails-beside-unacked`, `nearly-full-batteries-double-dispatch`\*, `one-claim-takes-region`\*, `outsized-park-stays-overloaded`, `replaced-devices-curtail-feeder`, `report-says-not-reached`, `restart-revives-revoked-demand`, `returned-site-counts-twice`, `returned-site-keeps-old-demand`, `revoked-devices-cut-dispatch`\*, `revoked-feeder-doubles-response`\*, `setpoint-said-clamped-is-given`, `stale-holder-curtails-feeder`, `stale-relay-curtails-feeder`, `test-runs-on-under-a-sale`\*, `tripped-inverters-block-relief` |
| A count of readings, acks or marks in a span of seconds | `bursts-end-carrying`, `crawling-gateway-keeps-feeders`, `drops-partial-messages`, `fast-meters-take-carried-weight`\*, `full-conntrack-darkens-feeders`, `hung-up-write-ends-readings`, `loose-bursts-end-carrying`, `met-dispatch-called-missed`, `reconnect-forgets-charge`, `slow-meter-counts-a-fifth`, `slow-miss-unmarked`, `taken-connection-strands-unit`, `two-units-one-connection` |
| Control, a lease, a meter or the nodes running unbroken | `counted-twice-curtails-feeder`, `made-up-power-counts-as-missed`, `new-coordinator-gaps-command-log`\*, `removed-controller-gaps-command-log`, `restart-taken-for-restore`\*, `silent-unit-drops-neighbour`\*, `slow-devices-throttled`\*, `slow-meters-double-dispatch`\*, `unheard-dispatch-marked-missed` |
| A step that falls within a second | `early-reserve-calls-setpoint-clamped`\*, `stopped-fleet-looks-deaf` |
| A drill's judge, whose allowances are times | `crossings-at-ends-of-holds`, `dark-late-half`\*, `dark-waiters-back`, `held-order-outlasts-its-end`, `seal-not-saved`, `slow-gateway-ends-limit`, `slow-holder-after-dark`, and the six drills of reversions: `members-rebooted`, `relay-during-turns`, `relays-and-concentrators`, `relays-both-restart`, `relays-few-powered`, `relays-new-controller` |
| The 82 that their authors had marked `@timed_case` | `arrived-devices-stay-awaited`, `averaging-meters-refute-true-ffr`, `busy-poll-drops-order`, `carried-lag-counts-as-missed`, `changing-device-goes-offline`, `dark-island-ends-response`, `dead-connection-holds-stop`, `dead-relay-hides-stopped-devices`, `deaf-relay-doubles-dispatch`, `deaf-relay-halves-feeder`, `deposed-gateway-loads-overload-feeder`, `emptied-feeder-loses-limit`, `enrolment-dips-dispatch`, `enrolment-ends-control`, `exchanged-off-devices-cut-dispatch`, `exchanged-running-devices-cut-dispatch`, `failover-drops-relief-of-unheard`, `failover-forgets-slow-meters`, `false-ffr-holds`, `ffr-counts-as-missed`, `ffr-fires-twice`, `first-few-meters-fire-ffr`, `gateway-move-forgets-offline-load`, `gateway-restart-forgets-deaf-devices`, `healed-site-halves-feeder`, `island-collapse-blinds-region`, `large-enrolment-ends-control`, `late-gateways-push-past-limit`, `late-voters-overshoot-dispatch`, `lost-commands-keep-lease`, `lost-loads-forget-offline-load`, `lost-loads-move-no-feeder`, `lost-report-hides-outsized-park`, `lowered-limit-hides-large-device`, `mixed-outages-misjudge-demand`, `move-hides-unseen-load`, `moved-devices-curtail-old-feeder`, `new-feeder-dips-dispatch`, `new-feeders-drop-devices`, `newcomer-erases-offline-load`, `offline-in-failover-overloads-feeder`, `one-claim-keeps-feeder-overloaded`, `one-reading-overloads-feeder`, `outgoing-block-keeps-device-from-tunnel`, `parted-relays-halve-feeder`, `power-cut-forgets-offline-demand`, `quick-restart-pushes-past-limit`, `ramping-inverters`, `refuted-hold-drops-fcr`, `relay-restart-frees-outsized-park`, `relay-without-tcp-halves-feeder`, `reserve-counts-room-kept-for-others`, `returning-devices-overshoot`, `revoked-device-stops-late`, `revoked-devices-delay-relief`, `roll-dents-the-reserve`, `rolling-restart-dents-dispatch`, `rolling-restart-dips-reserve`, `sleeping-inverters`, `slow-fleet-prequalifies`, `slow-readings-end-limit`, `slow-site-ends-limit`, `slow-writes-fall-short`, `slow-writes-keep-reserve`, `spared-feeder-overshoots-at-takeover`, `spared-heat-pumps-swing-dispatch`, `stale-roster-outbids-holder`, `stale-standby-ends-control`, `starves-its-meter`, `stream-keeps-long-tickets`, `ticketless-devices-hide-mute-ones`, `ticketless-devices-hide-rising-demand`, `tiny-region-loses-control`, `unacked-devices-hide-offline-load`, `unheard-devices-overshoot-dispatch`, `unheard-moved-devices-add-to-dispatch`, `unheard-overload-seen-late`, `unheard-relief-overloads-other-way`, `unseen-load-erased-by-another`, `unseen-load-erased-by-newcomer`, `unseen-load-lost-with-controllers`, `untold-standby-drops-relief` |

Three are tests of known issues: `dark-late-half`, `dark-waiters-back` and `seal-not-saved`. CI still checks that each known issue has a test.

`roll-dents-the-reserve` also demanded that a roll keeps every acked reading. That part stays in CI, as the new `roll-keeps-acked-readings`.

## Still in CI, and changed

`soon` polls for up to 15 s. **Where it replaces a single look, a fault that ended by itself in those 15 s would now pass.** It is used only where the bug was a lasting state: a wrong key, a replaced order, a lost reading.
That was judged by reading. No case was played against a binary with its bug put back.

| Change | Cases |
|---|---|
| The last look at who is commanded is `soon` | `cut-off-relays-keep-devices`, `failed-rotate-takes-next-step`, `lost-stop-is-shown-and-lifted`, `old-key-holder-keeps-region`, `paused-relay-hands-out-held-list`, `reload-takes-cut-secrets`, `repeated-rotation-ends-control`, `restarted-rotation-locks-fleet-out`, `rotated-fleet-never-returns`, `skipped-step-ends-control`, `unannounced-key-passes-wait` |
| So is the look at the power that shows which order stands | `abandoned-order-undoes-later`, `held-dispatch-replaces-setpoint`, `held-setpoint-overrides-later-dispatch`, `held-setpoint-replaces-newer`, `retry-ends-its-own-setpoint`, `setpoint-judged-by-old-settings`, `stalled-station-replaces-newer`\*, `stream-lost-to-time-step` |
| So is the look at an appliance, a mark or a page | `dropped-switch-is-offered-again`, `full-disk-trims-only-copy-in-its-site`\*, `keeps-old-rating`, `reserve-ignores-feed-in-limit`, `restore-salvages-no-unlisted-file`, `station-keeps-old-token-key`\*, `takes-solar-for-battery`, `undelivered-dispatch-not-missed`, `viewer-status-hides-limits` |
| It waits until there is something to judge, and then looks once: steady power, any power, an offer, a reading, all headroom | `dispatch-point-wrong`, `few-full-stores-count-as-empty`, `ignores-power-settings`\*, `keeps-busy-answer`, `lost-reply-refuses-next-order`\*, `one-store-hides-empty-fleet`, `sleeping-battery` |
| Only its set-up polls, or repeats a refused order | `empty-key-swallows-orders`, `erased-flash-uses-up-stamps`\*, `evidence-forgets-its-gaps`\*, `export-of-commands-does-not-wait`, `moved-device-called-revoked`\*, `prequalify-plays-too-few-sines`\*, `revoked-device-follows-on`\* (which shares that with the timed `revoked-device-stops-late`), `viewer-chart-shows-no-activation`\* |
| It fills the disk by all devices' acks. Waiting for the slowest device let the others save 58 s, where under 36 are meant | `small-readings-bytes-deletes-early`\* |
| It passes over a line of metrics that lacks its counter | `bypass-never-returns`\* |
| It starts first, and the runner ends it after 20 minutes in place of 10. They took 6 and 8 on a busy disk | `erased-flash-uses-up-stamps`, `setpoint-retry-forgotten-early` |

`wait_for` and `within` poll once more at their deadline. They used to give up without a look if a stall had passed it.

## `audit/run` is stricter again

| Was | Now |
|---|---|
| A drill was void if its output said that the simulator was late at the start, whatever its exit code | A drill that is not played to its end has failed |
| A void run's files were deleted | They are kept |
| A random drill had four cores | Two |
