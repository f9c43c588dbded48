# Run with `promtool test rules alerts.test.yml`. Each fault starts after 10 minutes of health.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - { series: 'up{job="nordlicht",instance="a"}', values: 1x119 0x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="NoAggregator"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="NoAggregator"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="NoAggregator",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_leased{region="3"}', values: 1x119 0x120 }
      - { series: 'nordlicht_region_leased{region="4"}', values: 0x240 }
      - { series: 'nordlicht_region_enrolled_devices{region="4"}', values: 0x240 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionUncontrolled"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionUncontrolled"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionUncontrolled",alertstate="firing",region="3",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_cluster_time_seconds', values: 90000+5x240 }
      - { series: 'nordlicht_last_loss_timestamp_seconds', values: 0x119 90600x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ReadingsLost"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ReadingsLost"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ReadingsLost",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_feeders_with_no_copy', values: 0x119 7x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ReadingsOutOfReach"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ReadingsOutOfReach"}'
        eval_time: 11m
        exp_samples:
          - { labels: 'ALERTS{alertname="ReadingsOutOfReach",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_sites', values: 3x400 }
      - { series: 'nordlicht_vital_sites{part="leases"}', values: 0x119 1x280 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="SiteLossNotSurvivable"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="SiteLossNotSurvivable"}'
        eval_time: 30m
        exp_samples:
          - { labels: 'ALERTS{alertname="SiteLossNotSurvivable",alertstate="firing",part="leases",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_cluster_time_seconds', values: 2000+5x400 }
      - { series: 'nordlicht_sealed_until_seconds', values: 0x400 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="SealingStalled"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="SealingStalled"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="SealingStalled",alertstate="firing",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_feeders_with_one_copy', values: 0x119 7x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FeedersWithOneCopy"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="FeedersWithOneCopy"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="FeedersWithOneCopy",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_gateway_disk_failed{node="gateway:1",role="gateway"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="GatewayDiskFailed"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="GatewayDiskFailed"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="GatewayDiskFailed",alertstate="firing",node="gateway:1",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_coordinator_disk_failed{node="coordinator:1",role="coordinator"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="CoordinatorDiskFailed"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="CoordinatorDiskFailed"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="CoordinatorDiskFailed",alertstate="firing",node="coordinator:1",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_coordinator_state_differs{node="coordinator:1",role="coordinator"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="CoordinatorsDiffer"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="CoordinatorsDiffer"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="CoordinatorsDiffer",alertstate="firing",node="coordinator:1",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_raft_has_leader', values: 1x119 0x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="NoRaftLeader"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="NoRaftLeader"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="NoRaftLeader",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_loop_estimate_seconds', values: 0.05x119 0.15x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="LoopSlow"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="LoopSlow"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="LoopSlow",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_node_up{node="gateway:1",role="gateway"}', values: 1x119 0x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="NodeDown"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="NodeDown"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="NodeDown",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_partial{region="3"}', values: 0x119 1x120 }
      - { series: 'nordlicht_region_enrolled_devices{region="3"}', values: 9x240 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionPartial"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionPartial"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionPartial",alertstate="firing",region="3",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_unreachable{region="3",instance="a"}', values: 1x240 }
      - { series: 'nordlicht_region_unreachable{region="3",instance="b"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionUnreachable"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionUnreachable"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionUnreachable",alertstate="firing",region="3",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_stale{region="3",instance="a"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="AggregatorStale"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="AggregatorStale"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="AggregatorStale",alertstate="firing",instance="a",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_gateway_busy_ratio{node="gateway:1",role="gateway"}', values: 0.3x119 0.95x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="GatewayOverloaded"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="GatewayOverloaded"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="GatewayOverloaded",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_gateway_refused_too_old_total{node="gateway:1",role="gateway"}', values: 0x119 4+4x120 }
      - { series: 'nordlicht_gateway_refused_future_dated_total{node="gateway:1",role="gateway"}', values: 0x240 }
      - { series: 'nordlicht_gateway_refused_slot_taken_total{node="gateway:1",role="gateway"}', values: 0x119 4+4x120 }
      - { series: 'nordlicht_gateway_refused_invalid_total{node="gateway:1",role="gateway"}', values: 0x240 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ReadingsRefused"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ReadingsRefused"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ReadingsRefused",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_relay_refused_forged_total{node="relay:0",role="relay"}', values: 0x119 10+10x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ForgedFrames"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ForgedFrames"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ForgedFrames",alertstate="firing",node="relay:0",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_meter_dissent', values: 0x119 0.3x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="MetersDisagree"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="MetersDisagree"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="MetersDisagree",alertstate="firing",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_history_damaged_chunks_total{node="aggregator:0",role="aggregator"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="StorageDamaged"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="StorageDamaged"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="StorageDamaged",alertstate="firing",node="aggregator:0",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_history_write_failures_total{node="aggregator:0",role="aggregator"}', values: 0x119 10+10x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="HistoryNotSaved"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="HistoryNotSaved"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="HistoryNotSaved",alertstate="firing",node="aggregator:0",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_emergency_stop', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="EmergencyStop"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="EmergencyStop"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="EmergencyStop",alertstate="firing",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_cluster_time_tentative{node="coordinator:0",role="coordinator"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ClusterTimeTentative"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ClusterTimeTentative"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ClusterTimeTentative",alertstate="firing",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_held_devices{region="3"}', values: 0x119 40x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="DevicesHoldLostStop"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="DevicesHoldLostStop"}'
        eval_time: 11m
        exp_samples:
          - { labels: 'ALERTS{alertname="DevicesHoldLostStop",alertstate="firing",region="3",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_knows_frequency{region="3"}', values: 1x119 0x120 }
      - { series: 'nordlicht_region_knows_frequency{region="4"}', values: 0x240 }
      - { series: 'nordlicht_region_leased{region="3"}', values: 1x240 }
      - { series: 'nordlicht_region_leased{region="4"}', values: 1x240 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionLostFrequency"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionLostFrequency"}'
        eval_time: 11m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionLostFrequency",alertstate="firing",region="3",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_not_following{region="3"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionNotFollowing"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionNotFollowing"}'
        eval_time: 10m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionNotFollowing",alertstate="firing",region="3",severity="critical"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_following_ratio{region="3"}', values: 0.79x119 0.6x120 }
      - { series: 'nordlicht_region_coverage_ratio{region="3"}', values: 0.8x240 }
      - { series: 'nordlicht_region_armed{region="3"}', values: 1x240 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FewFollowing"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="FewFollowing"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="FewFollowing",alertstate="firing",region="3",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_armed{region="3"}', values: 0x240 }
      - { series: 'nordlicht_emergency_stop', values: 1x119 0x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionDisarmed"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionDisarmed"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionDisarmed",alertstate="firing",region="3",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_manual{region="3"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="RegionManual"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="RegionManual"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="RegionManual",alertstate="firing",region="3",severity="warning"}', value: 1 }

  # An overload that relief ends raises nothing, and nor does a doubt within the limit. One under a stop does, and stays
  # raised when its load is no longer heard.
  - interval: 5s
    input_series:
      - { series: nordlicht_emergency_stop, values: 0x59 1x60 }
      - { series: 'nordlicht_region_marked_loads{region="3",mark="overloaded"}', values: 0x10 1 0x47 1x23 0x36 }
      - { series: 'nordlicht_region_marked_loads{region="3",mark="at_risk"}', values: 0x83 1x23 0x12 }
      - { series: 'nordlicht_region_marked_loads{region="3",mark="in_doubt"}', values: 2x120 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertname="FeederAtRisk",alertstate="firing"}[4m])', eval_time: 4m, exp_samples: [] }
      - expr: 'min_over_time(ALERTS{alertname="FeederAtRisk",alertstate="firing"}[1m]) and on () absent_over_time(ALERTS{alertname="FeederAtRisk",alertstate="pending"}[3m])'
        eval_time: 8m30s
        exp_samples:
          - { labels: '{alertname="FeederAtRisk",alertstate="firing",region="3",severity="critical"}', value: 1 }
      - { expr: 'ALERTS{alertname="FeederAtRisk"}', eval_time: 9m30s, exp_samples: [] }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_limited_feeders{region="3"}', values: 0x119 4x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FeedersLimited"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="FeedersLimited"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="FeedersLimited",alertstate="firing",region="3",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_disagreeing_feeders{region="3"}', values: 0x119 1x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FeedersDisagree"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="FeedersDisagree"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="FeedersDisagree",alertstate="firing",region="3",severity="warning"}', value: 1 }

  # Damage found before the first scrape, and then again after a quick restart.
  - interval: 5s
    input_series:
      - { series: 'nordlicht_gateway_damaged_blocks_total{node="gateway:1",role="gateway"}', values: _x120 1x600 }
      - { series: 'nordlicht_link_datagrams_sent_total{node="gateway:1",role="gateway"}', values: _x120 1+1x360 1+1x239 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="StorageDamaged"}', eval_time: 9m, exp_samples: [] }
      - { expr: 'ALERTS{alertname="StorageDamaged"}', eval_time: 30m, exp_samples: [] }
      - expr: 'ALERTS{alertname="StorageDamaged"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="StorageDamaged",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }
      - expr: 'ALERTS{alertname="StorageDamaged"}'
        eval_time: 45m
        exp_samples:
          - { labels: 'ALERTS{alertname="StorageDamaged",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_cluster_time_offset_seconds{node="coordinator:0"}', values: 0x119 -2x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ClusterTimeOff"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="ClusterTimeOff"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ClusterTimeOff",alertstate="firing",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_cluster_time_offset_seconds{node="coordinator:0"}', values: 0x240 }
      - { series: 'nordlicht_own_wall_clock_offset_seconds{node="coordinator:0"}', values: 0x119 3600x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="WallClockOff"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="WallClockOff"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="WallClockOff",alertstate="firing",node="coordinator:0",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_disk_displaced{node="gateway:0"}', values: 0x5 1x20 }
      - { series: 'nordlicht_disk_displaced{node="gateway:1"}', values: 0x5 1 0x19 }
    promql_expr_test:
      - expr: 'ALERTS{alertname="DiskDisplaced"}'
        eval_time: 2m
        exp_samples:
          - { labels: 'ALERTS{alertname="DiskDisplaced",alertstate="firing",node="gateway:0",severity="warning"}', value: 1 }

  # One disk is nearly full, one will be in 16 hours, and one has only just been started.
  - interval: 1m
    input_series:
      - { series: 'nordlicht_disk_size_bytes{node="gateway:0"}', values: 1000x150 }
      - { series: 'nordlicht_disk_free_bytes{node="gateway:0"}', values: 200x10 140x140 }
      - { series: 'nordlicht_disk_size_bytes{node="gateway:1"}', values: 1000x150 }
      - { series: 'nordlicht_disk_free_bytes{node="gateway:1"}', values: 1000-1x150 }
      - { series: 'nordlicht_disk_size_bytes{node="gateway:2"}', values: _x120 1000x30 }
      - { series: 'nordlicht_disk_free_bytes{node="gateway:2"}', values: _x120 1000-2x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="DiskFilling"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="DiskFilling"}'
        eval_time: 140m
        exp_samples:
          - { labels: 'ALERTS{alertname="DiskFilling",alertstate="firing",node="gateway:0",severity="warning"}', value: 1 }
          - { labels: 'ALERTS{alertname="DiskFilling",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_archive_behind_seconds{node="aggregator:0"}', values: 600x119 7800x120 }
      - { series: 'nordlicht_archive_unkept_seconds{node="aggregator:0"}', values: 1200+5x240 }
      - { series: 'nordlicht_archive_unlisted_files{node="aggregator:0"}', values: 0x119 3x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"Archive.*"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname=~"Archive.*"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="ArchiveBehind",alertstate="firing",severity="warning"}', value: 1 }
          - { labels: 'ALERTS{alertname="ArchiveUnkept",alertstate="firing",node="aggregator:0",severity="warning"}', value: 1 }
          - { labels: 'ALERTS{alertname="ArchiveUnlisted",alertstate="firing",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      # Region 3 settles after a step, and region 4 rings.
      - { series: 'nordlicht_region_dispatch_missed{region="3"}', values: 0x59 1 1 0x60 }
      - { series: 'nordlicht_region_dispatch_missed{region="4"}', values: 0x59 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 0x60 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="DispatchMissed"}', eval_time: 5m10s, exp_samples: [] }
      - expr: 'ALERTS{alertname="DispatchMissed"}'
        eval_time: 6m
        exp_samples:
          - { labels: 'ALERTS{alertname="DispatchMissed",alertstate="firing",region="4",severity="critical"}', value: 1 }
      - { expr: 'ALERTS{alertname="DispatchMissed"}', eval_time: 7m, exp_samples: [] }

  - interval: 5s
    input_series:
      # Region 3 has a takeover, and region 4 runs empty.
      - { series: 'nordlicht_region_schedule_missed{region="3"}', values: 0x59 1 0x120 }
      - { series: 'nordlicht_region_schedule_short{region="3"}', values: 0x59 1 0x120 }
      - { series: 'nordlicht_region_schedule_missed{region="4"}', values: 0x59 1x48 0x72 }
      - { series: 'nordlicht_region_schedule_short{region="4"}', values: 0x59 1x48 0x72 }
      - { series: 'nordlicht_region_endurance_low{region="4"}', values: 0x59 1x48 0x72 }
    promql_expr_test:
      - { expr: 'ALERTS{region="3"}', eval_time: 5m20s, exp_samples: [] }
      - expr: 'ALERTS{region!=""}'
        eval_time: 8m
        exp_samples:
          - { labels: 'ALERTS{alertname="ScheduleMissed",alertstate="firing",region="4",severity="critical"}', value: 1 }
          - { labels: 'ALERTS{alertname="ScheduleShort",alertstate="firing",region="4",severity="warning"}', value: 1 }
          - { labels: 'ALERTS{alertname="EnduranceLow",alertstate="firing",region="4",severity="warning"}', value: 1 }
      - { expr: 'ALERTS{region!=""}', eval_time: 12m, exp_samples: [] }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_region_capped_feeders{region="3"}', values: 0x59 2x60 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="FeedersCapped"}', eval_time: 4m, exp_samples: [] }
      - expr: 'ALERTS{alertname="FeedersCapped"}'
        eval_time: 7m
        exp_samples:
          - { labels: 'ALERTS{alertname="FeedersCapped",alertstate="firing",region="3",severity="warning"}', value: 1 }

  - interval: 5s
    input_series:
      - { series: 'nordlicht_gateway_spare_bytes{node="gateway:1"}', values: 0x240 }
      - { series: 'nordlicht_gateway_spare_bytes{node="gateway:2"}', values: 5e9x240 }
      - { series: nordlicht_one_copy_bytes, values: 0x119 1e9x120 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="NoRoomForCopies"}', eval_time: 9m, exp_samples: [] }
      - expr: 'ALERTS{alertname="NoRoomForCopies"}'
        eval_time: 19m
        exp_samples:
          - { labels: 'ALERTS{alertname="NoRoomForCopies",alertstate="firing",node="gateway:1",severity="warning"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'nordlicht_device_buffer_capped{node="gateway:0"}', values: 0x10 }
      - { series: 'nordlicht_device_buffer_capped{node="relay:0"}', values: 1x10 }
    promql_expr_test:
      - expr: 'ALERTS{alertname="BufferCapped"}'
        eval_time: 6m
        exp_samples:
          - { labels: 'ALERTS{alertname="BufferCapped",alertstate="firing",node="relay:0",severity="warning"}', value: 1 }
