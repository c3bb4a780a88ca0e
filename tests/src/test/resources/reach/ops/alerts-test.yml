# For promtool. Each case has a time when its alert may not fire, and one when it does.
rule_files: [../../../../../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - name: one node is cut off, and later all lose the leader
    interval: 30s
    input_series:
      - {series: 'reach_catalog_silence_seconds{job="r", instance="a"}', values: '0+30x40'}
      - {series: 'reach_catalog_silence_seconds{job="r", instance="b"}', values: '0+0x20 30+30x19'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ReachNodeCutOff"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ReachQuorumLost"}', value: 1}]
  - name: a node that is cut off has old figures, and later a group is lost
    interval: 30s
    input_series:
      - {series: 'reach_catalog_silence_seconds{job="r", instance="a"}', values: '60+30x40'}
      - {series: 'reach_cluster_unavailable_groups{job="r", instance="a"}', values: '1+0x40'}
      - {series: 'reach_catalog_silence_seconds{job="r", instance="b"}', values: '0+0x40'}
      - {series: 'reach_cluster_unavailable_groups{job="r", instance="b"}', values: '0+0x20 1+0x19'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ReachNodeCutOff"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ReachGroupUnavailable"}', value: 1}, {labels: '{alertname="ReachNodeCutOff"}', value: 1}]
  - name: adds are refused for a moment, and later for long
    interval: 30s
    input_series:
      - {series: 'reach_catalog_silence_seconds{job="r", instance="a"}', values: '0+0x40'}
      - {series: 'reach_cluster_adds_refused{job="r", instance="a"}', values: '1+0x2 0+0x17 1+0x19'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="ReachAddsRefused"}', value: 1}]
  - name: a copy stays missing
    interval: 30s
    input_series:
      - {series: 'reach_catalog_silence_seconds{job="r", instance="a"}', values: '0+0x40'}
      - {series: 'reach_cluster_missing_group_copies{job="r", instance="a"}', values: '1+0x40'}
      - {series: 'reach_cluster_missing_block_copies{job="r", instance="a"}', values: '0+0x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="ReachCopiesMissing"}', value: 1}]
  - name: a node catches up, and later falls behind
    interval: 30s
    input_series:
      - {series: 'reach_shard_lag{job="r", instance="a"}', values: '5000-200x20 1000+200x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{alertname="ReachLagGrowing"}', value: 1}]
  - name: a disk fills
    interval: 30s
    input_series:
      - {series: 'reach_version{job="r", instance="a"}', values: '1+0x200'}
      - {series: 'disk_total_bytes{job="r", instance="a"}', values: '1000+0x200'}
      - {series: 'disk_free_bytes{job="r", instance="a"}', values: '390+0x60 390-2x120'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples: [{labels: '{alertname="ReachDiskFilling"}', value: 1}]
  - name: a disk stays nearly full
    interval: 30s
    input_series:
      - {series: 'reach_version{job="r", instance="a"}', values: '1+0x200'}
      - {series: 'disk_total_bytes{job="r", instance="a"}', values: '1000+0x200'}
      - {series: 'disk_free_bytes{job="r", instance="a"}', values: '90+0x200'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="ReachDiskFilling"}', value: 1}]
  - name: households fill a shard node
    interval: 30s
    input_series:
      - {series: 'reach_shard_households_share{job="r", instance="a"}', values: '0.7+0x10 0.8+0x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="ReachHouseholdsFilling"}', value: 1}]
  - name: expiry falls behind
    interval: 30s
    input_series:
      - {series: 'reach_expiry_lag_seconds{job="r", instance="a"}', values: '43000+30x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="ReachExpiryLagging"}', value: 1}]
  - name: the date jumps, and is confirmed
    interval: 30s
    input_series:
      - {series: 'reach_expiry_unconfirmed_days{job="r", instance="a"}', values: '7+0x20 0+0x20'}
      - {series: 'reach_expiry_lag_seconds{job="r", instance="a"}', values: '600000+30x20 0+0x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ReachDateJumped"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
  - name: a place of backups lacks erasures
    interval: 30s
    input_series:
      - {series: 'reach_erasures_unsaved{job="r", instance="a"}', values: '0 1 0 0 1+0x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ReachErasuresUnsaved"}', value: 1}]
  - name: a feed and the backups stop
    interval: 1m
    input_series:
      - {series: 'reach_token_last_write_seconds{job="r", role="producer", token="a"}', values: '0+0x3000'}
      - {series: 'reach_token_last_write_seconds{job="r", role="operator", token="b"}', values: '0+0x3000'}
      - {series: 'reach_last_backup_seconds{job="r"}', values: '1+0x3000'}
      - {series: 'reach_last_backup_seconds{job="never"}', values: '0+0x3000'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 47h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples:
          - {labels: '{alertname="ReachFeedSilent"}', value: 1}
          - {labels: '{alertname="ReachBackupOld"}', value: 1}
  - name: a node stops
    interval: 30s
    input_series:
      - {series: 'reach_version{job="r", instance="a"}', values: '1+0x4'}
      - {series: 'up{job="r", instance="a"}', values: '1+0x4 0+0x40'}
      - {series: 'up{job="r", instance="b"}', values: '1+0x45'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="ReachNodeDown"}', value: 1}]
  - name: no node's metrics can be read
    interval: 30s
    input_series:
      - {series: 'reach_version{job="r", instance="a"}', values: '1+0x4'}
      - {series: 'up{job="r", instance="a"}', values: '1+0x4 0+0x40'}
      - {series: 'up{job="r", instance="b"}', values: '1+0x20 0+0x24'}
      - {series: 'up{job="other", instance="c"}', values: '0+0x45'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ReachClusterUnreadable"}', value: 1}]
  - name: no node's metrics can be read for over a day
    interval: 5m
    input_series:
      - {series: 'reach_version{job="r", instance="a"}', values: '1+0x1'}
      - {series: 'up{job="r", instance="a"}', values: '1+0x1 0+0x310 1+0x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="ReachClusterUnreadable"}', value: 1}
          - {labels: '{alertname="ReachNodeDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26h10m
        exp_samples: []
  - name: a certificate nears its end
    interval: 30s
    input_series:
      - {series: 'reach_certificate_expiry_seconds{job="r", instance="a"}', values: '2592600+0x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="ReachCertificateExpiring"}', value: 1}]
