# Prometheus alert rules. docs/operate/runbook.md has an entry for each, and alerts.test.yml a test.
# Every aggregator reports the whole cluster, so the rules merge their answers.
groups:
  - name: nordlicht-urgent
    interval: 1s
    rules:
      - alert: RegionNotFollowing
        expr: max by (region) (nordlicht_region_not_following) == 1
        labels: { severity: critical }
        annotations:
          summary: "Most devices of region {{ $labels.region }} don't follow its commands"
          runbook: docs/operate/runbook.md#regionnotfollowing

  - name: nordlicht
    interval: 5s
    rules:
      - alert: FeederAtRisk
        expr: max by (region) (nordlicht_region_marked_loads{mark=~"overloaded|at_risk"}) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "A feeder of region {{ $labels.region }} is, or may be, beyond its limit"
          runbook: docs/operate/runbook.md#feederatrisk

      - alert: DevicesHoldLostStop
        expr: max by (region) (nordlicht_region_held_devices) > 0
        labels: { severity: critical }
        annotations:
          summary: "Devices of region {{ $labels.region }} hold a stop that the coordinators have lost"
          runbook: docs/operate/runbook.md#devicesholdloststop

      - alert: NoAggregator
        expr: absent(up{job="nordlicht"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No aggregator answers Prometheus"
          runbook: docs/operate/runbook.md#noaggregator

      - alert: RegionUncontrolled
        expr: >-
          max by (region) (nordlicht_region_leased) == 0 unless on (region)
          max by (region) (nordlicht_region_enrolled_devices) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No controller holds region {{ $labels.region }}"
          runbook: docs/operate/runbook.md#regionuncontrolled

      - alert: RegionLostFrequency
        expr: >-
          max by (region) (nordlicht_region_knows_frequency) == 0 and on (region)
          max by (region) (max_over_time(nordlicht_region_knows_frequency[1h])) == 1 and on (region)
          max by (region) (nordlicht_region_leased) == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.region }} gets commands, and no longer answers the frequency"
          runbook: docs/operate/runbook.md#regionlostfrequency

      - alert: ReadingsLost
        expr: max(nordlicht_cluster_time_seconds - nordlicht_last_loss_timestamp_seconds) < 3600
        labels: { severity: critical }
        annotations:
          summary: "Both copies of some feeders were lost in the last hour"
          runbook: docs/operate/runbook.md#readingslost

      - alert: ReadingsOutOfReach
        expr: min(nordlicht_feeders_with_no_copy) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Some acked readings are on no running gateway"
          runbook: docs/operate/runbook.md#readingsoutofreach

      - alert: FeedersWithOneCopy
        expr: min(nordlicht_feeders_with_one_copy) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Some feeders have only one copy"
          runbook: docs/operate/runbook.md#feederswithonecopy

      - alert: NoRoomForCopies
        expr: max by (node) (nordlicht_gateway_spare_bytes) < 1e9 and on () min(nordlicht_one_copy_bytes) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Sealed readings lack a copy, and {{ $labels.node }} has no room for one"
          runbook: docs/operate/runbook.md#noroomforcopies

      - alert: SiteLossNotSurvivable
        expr: min by (part) (nordlicht_vital_sites) > 0 and on () max(nordlicht_sites) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The loss of one site would cost {{ $labels.part }}"
          runbook: docs/operate/runbook.md#sitelossnotsurvivable

      - alert: SealingStalled
        expr: min(nordlicht_cluster_time_seconds - nordlicht_sealed_until_seconds) > 2700
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some readings have waited half an hour to be sealed"
          runbook: docs/operate/runbook.md#sealingstalled

      - alert: GatewayDiskFailed
        expr: max by (node) (nordlicht_gateway_disk_failed) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} can't write to its disk"
          runbook: docs/operate/runbook.md#gatewaydiskfailed

      - alert: CoordinatorDiskFailed
        expr: max by (node) (nordlicht_coordinator_disk_failed) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} can't write to its disk"
          runbook: docs/operate/runbook.md#coordinatordiskfailed

      - alert: CoordinatorsDiffer
        expr: max by (node) (nordlicht_coordinator_state_differs) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has another state than another coordinator"
          runbook: docs/operate/runbook.md#coordinatorsdiffer

      - alert: NoRaftLeader
        expr: max(nordlicht_raft_has_leader) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The coordinators have no leader"
          runbook: docs/operate/runbook.md#noraftleader

      - alert: ClusterTimeTentative
        expr: max(nordlicht_cluster_time_tentative) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No device has been heard since a power cut, so cluster time is behind"
          runbook: docs/operate/runbook.md#clustertimetentative

      - alert: LoopSlow
        expr: max(nordlicht_loop_estimate_seconds) > 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Commands take over 100 ms to reach devices"
          runbook: docs/operate/runbook.md#loopslow

      - alert: ClusterTimeOff
        expr: max(abs(nordlicht_cluster_time_offset_seconds)) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cluster time is {{ $value | humanizeDuration }} from the coordinators' wall clocks"
          runbook: docs/operate/runbook.md#clustertimeoff

      - alert: WallClockOff
        expr: max by (node) (abs(nordlicht_own_wall_clock_offset_seconds - nordlicht_cluster_time_offset_seconds)) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The wall clock of {{ $labels.node }} disagrees with the other coordinators'"
          runbook: docs/operate/runbook.md#wallclockoff

      - alert: NodeDown
        expr: max by (node) (nordlicht_node_up) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is down"
          runbook: docs/operate/runbook.md#nodedown

      - alert: RegionPartial
        expr: min by (region) (nordlicht_region_partial and nordlicht_region_enrolled_devices > 0) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Under 90% of region {{ $labels.region }} is reporting"
          runbook: docs/operate/runbook.md#regionpartial

      - alert: RegionUnreachable
        expr: min by (region) (nordlicht_region_unreachable) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No owner of region {{ $labels.region }} answers"
          runbook: docs/operate/runbook.md#regionunreachable

      - alert: AggregatorStale
        expr: max by (instance) (nordlicht_region_stale) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The aggregator at {{ $labels.instance }} is out of touch with a gateway"
          runbook: docs/operate/runbook.md#aggregatorstale

      - alert: GatewayOverloaded
        expr: >-
          max by (node) (rate(nordlicht_gateway_shed_disk_behind_total[1m]) > 0 or
          nordlicht_gateway_busy_ratio > 0.9)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is at its limit"
          runbook: docs/operate/runbook.md#gatewayoverloaded

      - alert: ReadingsRefused
        expr: >-
          max by (node) (rate(nordlicht_gateway_refused_too_old_total[1m]) +
          rate(nordlicht_gateway_refused_future_dated_total[1m]) +
          rate(nordlicht_gateway_refused_slot_taken_total[1m]) +
          rate(nordlicht_gateway_refused_invalid_total[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is refusing readings"
          runbook: docs/operate/runbook.md#readingsrefused

      - alert: ForgedFrames
        expr: >-
          max by (node) (rate(nordlicht_gateway_rejected_forged_total[1m]) or
          rate(nordlicht_relay_refused_forged_total[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} gets frames with a wrong key"
          runbook: docs/operate/runbook.md#forgedframes

      - alert: MetersDisagree
        expr: max(nordlicht_meter_dissent) > 0.2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Over a fifth of a region's meters disagree with the rest"
          runbook: docs/operate/runbook.md#metersdisagree

      - record: node:storage_damaged:max
        expr: max by (node) (nordlicht_gateway_damaged_blocks_total or nordlicht_history_damaged_chunks_total)

      # A node finds damage as it starts, so its count may never be seen to rise: it is new, or the node has restarted.
      - alert: StorageDamaged
        expr: >-
          max by (node) (increase(nordlicht_gateway_damaged_blocks_total[15m]) or
          increase(nordlicht_history_damaged_chunks_total[15m])) > 0 or
          (node:storage_damaged:max > 0 unless on (node) last_over_time(node:storage_damaged:max[1m] offset 15m)) or
          (node:storage_damaged:max > 0 and on (node) resets(nordlicht_link_datagrams_sent_total[15m]) > 0)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} found damaged data on its disk"
          runbook: docs/operate/runbook.md#storagedamaged

      - alert: DiskFilling
        expr: >-
          min by (node) (nordlicht_disk_free_bytes / nordlicht_disk_size_bytes) < 0.15 or
          min by (node) (predict_linear(nordlicht_disk_free_bytes[2h], 86400) and
          nordlicht_disk_free_bytes offset 2h) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} is over 85% full, or will be full within a day"
          runbook: docs/operate/runbook.md#diskfilling

      - alert: DiskDisplaced
        expr: max by (node) (nordlicht_disk_displaced) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} writes to a folder that its data path no longer leads to"
          runbook: docs/operate/runbook.md#diskdisplaced

      - alert: ArchiveBehind
        expr: max(nordlicht_archive_behind_seconds) > 7200
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Sealed readings have waited over two hours for the archive"
          runbook: docs/operate/runbook.md#archivebehind

      - alert: ArchiveUnkept
        expr: max by (node) (nordlicht_archive_unkept_seconds) > 1800
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not managed to look after the archive for half an hour"
          runbook: docs/operate/runbook.md#archiveunkept

      - alert: ArchiveUnlisted
        expr: max(nordlicht_archive_unlisted_files) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive has readings that the cluster doesn't know"
          runbook: docs/operate/runbook.md#archiveunlisted

      - alert: HistoryNotSaved
        expr: max by (node) (rate(nordlicht_history_write_failures_total[1m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} can't write its history"
          runbook: docs/operate/runbook.md#historynotsaved

      - alert: EmergencyStop
        expr: max(nordlicht_emergency_stop) == 1
        labels: { severity: warning }
        annotations:
          summary: "The emergency stop is set"
          runbook: docs/operate/runbook.md#emergencystop

      - alert: FewFollowing
        expr: >-
          min by (region) ((nordlicht_region_following_ratio < bool 0.9 * nordlicht_region_coverage_ratio) *
          nordlicht_region_armed) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Over a tenth of the devices heard in region {{ $labels.region }} don't follow"
          runbook: docs/operate/runbook.md#fewfollowing

      - alert: RegionDisarmed
        expr: max by (region) (nordlicht_region_armed) == 0 unless on () max(nordlicht_emergency_stop) == 1
        labels: { severity: warning }
        annotations:
          summary: "Region {{ $labels.region }} is disarmed"
          runbook: docs/operate/runbook.md#regiondisarmed

      - alert: RegionManual
        expr: max by (region) (nordlicht_region_manual) == 1
        labels: { severity: warning }
        annotations:
          summary: "A setpoint replaces the droop law in region {{ $labels.region }}"
          runbook: docs/operate/runbook.md#regionmanual

      - alert: FeedersLimited
        expr: max by (region) (nordlicht_region_limited_feeders) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Load limits hold back feeders of region {{ $labels.region }}"
          runbook: docs/operate/runbook.md#feederslimited

      - alert: FeedersDisagree
        expr: max by (region) (nordlicht_region_disagreeing_feeders) > 0
        for: 5s
        labels: { severity: warning }
        annotations:
          summary: "Feeders of region {{ $labels.region }} have a frequency of their own"
          runbook: docs/operate/runbook.md#feedersdisagree

      - alert: DispatchMissed
        expr: max by (region) (avg_over_time(nordlicht_region_dispatch_missed[30s])) > 0.5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.region }} doesn't deliver its dispatch"
          runbook: docs/operate/runbook.md#dispatchmissed

      - alert: ScheduleMissed
        expr: max by (region) (avg_over_time(nordlicht_region_schedule_missed[30s])) > 0.5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.region }} doesn't give what it has sold"
          runbook: docs/operate/runbook.md#schedulemissed

      - alert: ScheduleShort
        expr: max by (region) (avg_over_time(nordlicht_region_schedule_short[2m])) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Region {{ $labels.region }} has sold more than its reserve"
          runbook: docs/operate/runbook.md#scheduleshort

      - alert: EnduranceLow
        expr: max by (region) (nordlicht_region_endurance_low) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Region {{ $labels.region }} has energy for under 15 minutes of what it has sold"
          runbook: docs/operate/runbook.md#endurancelow

      - alert: FeedersCapped
        expr: max by (region) (nordlicht_region_capped_feeders) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The controller lacks the loads of feeders in region {{ $labels.region }}, and caps their push"
          runbook: docs/operate/runbook.md#feederscapped

      - alert: BufferCapped
        expr: max by (node) (nordlicht_device_buffer_capped) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The machine of {{ $labels.node }} allows too small a UDP buffer for a burst"
          runbook: docs/operate/runbook.md#buffercapped
