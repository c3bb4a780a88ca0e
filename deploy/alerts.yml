# Prometheus alert rules. Scrape /metrics of every node, with one job for each cluster, and name
# this file under rule_files. docs/runbook.md says what to do about each alert.
groups:
  - name: reach
    rules:
      - alert: ReachQuorumLost
        expr: min by (job) (reach_catalog_silence_seconds) > 20
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node hears from the catalog's leader, so every request is refused.

      # Every node is down or out of reach, or the scrape does not have the metrics token.
      # The alert itself shows that the job is a cluster's once the last figures are a day old.
      - alert: ReachClusterUnreadable
        expr: >
          max by (job) (up) == 0
          and on (job) (last_over_time(reach_version[1d]) or ALERTS{alertname="ReachClusterUnreadable"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node's metrics can be read, so the cluster may be down, and no other alert can say so.

      # A node that has lost the leader exports old figures, so it is left out.
      - alert: ReachGroupUnavailable
        expr: max by (job) (reach_cluster_unavailable_groups and reach_catalog_silence_seconds < 20) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A shard group has no replica that can answer, so plans are refused.

      - alert: ReachAddsRefused
        expr: max by (job) (reach_cluster_adds_refused and reach_catalog_silence_seconds < 20) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses new pairs, and `reach status` says why.

      - alert: ReachNodeCutOff
        expr: reach_catalog_silence_seconds > 20 and on (job) min by (job) (reach_catalog_silence_seconds) <= 20
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node does not hear from the catalog's leader, though others do.

      - alert: ReachCopiesMissing
        expr: >
          max by (job) (reach_cluster_missing_group_copies + reach_cluster_missing_block_copies
            and reach_catalog_silence_seconds < 20) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some data has fewer copies than it should.

      - alert: ReachLagGrowing
        expr: reach_shard_lag > 100 and deriv(reach_shard_lag[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A shard node keeps falling further behind the log.

      - alert: ReachDiskFilling
        expr: >
          (disk_free_bytes / disk_total_bytes < 0.1
            or (disk_free_bytes / disk_total_bytes < 0.4 and predict_linear(disk_free_bytes[1h], 4 * 3600) < 0))
          and on (job, instance) reach_version
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A data disk is over 90% full, or will be full within four hours.

      - alert: ReachHouseholdsFilling
        expr: reach_shard_households_share > 0.75
        labels: {severity: warning}
        annotations:
          summary: Households take over 75% of a shard node's room for them. At 100%, no pairs can be added.

      - alert: ReachDateJumped
        expr: max by (job) (reach_expiry_unconfirmed_days) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The date has jumped, and expiry waits until an operator confirms it or mends the clocks.

      - alert: ReachExpiryLagging
        expr: max by (job) (reach_expiry_lag_seconds) > 12 * 3600 unless max by (job) (reach_expiry_unconfirmed_days) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Pairs that are due to expire have waited for 12 hours, or a gateway's clock is ahead.

      - alert: ReachErasuresUnsaved
        expr: max by (job) (reach_erasures_unsaved) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A place of backups lacks erasures, which a restore would undo. `reach status` names it.

      - alert: ReachFeedSilent
        expr: time() - max by (job, token) (reach_token_last_write_seconds{role="producer"}) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: A producer's token has written nothing for two days. Lengthen that for slower feeds.

      - alert: ReachBackupOld
        expr: time() - max by (job) (reach_last_backup_seconds > 0) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: The last backup is over two days old.

      - alert: ReachNodeDown
        expr: up == 0 and on (job) (last_over_time(reach_version[1d]) or ALERTS{alertname="ReachNodeDown"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node's metrics cannot be read.

      - alert: ReachCertificateExpiring
        expr: reach_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A node's certificate expires within 30 days.
