# Prometheus alert rules for one leasekeeper cluster, scraped as job "leasekeeper".
# docs/monitoring.md says what to do about each. alerts_test.yml tests them.
groups:
  - name: leasekeeper-promises
    rules:
      # A replica that knows of no lease may only be cut off from the holder. So it is not believed if
      # the nodes' leases covered every key meanwhile. A lease that moves between two nodes' scrapes
      # spoils that sum, so a node that alone cannot serve is doubted for longer.
      # The last part is for a range that has no replica left to report it.
      - alert: LeasekeeperRangesWithoutLease
        expr: |
          max by (class) (
            leasekeeper_ranges_without_lease
            and (leasekeeper_oldest_lease_gap_seconds{class="user"} > 10 or leasekeeper_oldest_lease_gap_seconds{class="system"} > 3)
            unless on (class) (
              count_over_time((sum by (class) (leasekeeper_lease_coverage{class="user"}) == 1)[10s:1s])
              or count_over_time((sum by (class) (leasekeeper_lease_coverage{class="system"}) == 1)[3s:1s])
            )
            unless (
              leasekeeper_ranges_without_lease
              and on (instance) leasekeeper_ready + leasekeeper_draining == 0
              and on () max(leasekeeper_ready) == 1
              and on (class) count_over_time((sum by (class) (leasekeeper_lease_coverage) == 1)[1m:1s])
            )
          )
          or (
            group by (class) (leasekeeper_lease_coverage)
            unless count_over_time((sum by (class) (leasekeeper_lease_coverage) == 1)[1m:1s])
            and on () count(up{job="leasekeeper"} == 0) >= 5
          )
        labels: {severity: page}
        annotations:
          summary: "At least {{ $value }} {{ $labels.class }} ranges have no lease. Run: leasekeeper status"

      # No node reports a range whose five disks were replaced. Moving leases and failed scrapes also
      # spoil the sum, so with no other evidence it must stay wrong for much longer.
      - alert: LeasekeeperKeysNotServed
        expr: |
          group by (class) (leasekeeper_lease_coverage)
          unless count_over_time((sum by (class) (leasekeeper_lease_coverage) == 1)[1m:1s])
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "For ten minutes, no node that is scraped has served some {{ $labels.class }} keys. Run: leasekeeper status"

      - alert: LeasekeeperKeysLost
        expr: sum(leasekeeper_ranges_with_lost_keys) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges have lost keys, whose requests fail. Run: leasekeeper lost list"

      # Several replicas report each range, so the largest count is a lower bound.
      - alert: LeasekeeperRangesAwaitProof
        expr: max(leasekeeper_ranges_awaiting_proof) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "At least {{ $value }} ranges wait because nodes rebooted while others were down. Bring those back. Or run leasekeeper status, and for each rebooted disk that was not restored: leasekeeper node confirm ID"

      - alert: LeasekeeperSlowRecovery
        expr: |
          sum by (class) (increase(leasekeeper_lease_recovery_seconds_count[10m]))
          - sum by (class) (
            increase(leasekeeper_lease_recovery_seconds_bucket{class="user", le=~"10(\\.0)?"}[10m])
            or increase(leasekeeper_lease_recovery_seconds_bucket{class="system", le=~"3(\\.0)?"}[10m])
          ) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: "Some {{ $labels.class }} ranges took longer than promised to get a lease again."

      - alert: LeasekeeperLeasesAway
        expr: sum(leasekeeper_preferred_leases) / sum(leasekeeper_user_leases) < 0.99
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of leases are at home. Run: leasekeeper lease list --only away"

      # A busy range renews with its writes, so no renewals at all is no fault. Too many is.
      - alert: LeasekeeperRenewingTooOften
        expr: rate(leasekeeper_lease_renewal_entries_total[5m]) > 0.4 * leasekeeper_user_leases + 4 * leasekeeper_system_leases + 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} renews its leases over twice as often as it should need to."

      - alert: LeasekeeperLeasesKeepFailingOver
        expr: sum(increase(leasekeeper_lease_recovery_seconds_count[5m])) > 0
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: "Leases have been lost and recovered again and again for 20 minutes."

      - alert: LeasekeeperMovesRefused
        expr: rate(leasekeeper_lease_refused_moves_total{reason="lagging"}[5m]) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot move leases, because their targets do not catch up."

  - name: leasekeeper-requests
    rules:
      - alert: LeasekeeperSlowReads
        expr: histogram_quantile(0.99, rate(leasekeeper_request_seconds_bucket{kind="read"}[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of reads on {{ $labels.instance }} is over 10 ms."

      # Set this to the round trip between your regions, plus 15 ms.
      - alert: LeasekeeperSlowWrites
        expr: histogram_quantile(0.99, rate(leasekeeper_request_seconds_bucket{kind="write"}[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of writes on {{ $labels.instance }} is over 100 ms."

      - alert: LeasekeeperOverloaded
        expr: rate(leasekeeper_overloads_total[1m]) > 0 or rate(leasekeeper_delayed_requests_total[1m]) > 100
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses or delays requests because it has too much to do."

  - name: leasekeeper-data
    rules:
      # Damage that is met while a node starts is counted before the first scrape, where
      # increase() would miss it. So these also fire for an hour after such a start.
      - alert: LeasekeeperDamageFound
        expr: |
          sum by (instance) (increase(leasekeeper_bad_blocks_total[1h])) > 0
          or sum by (instance) (increase(leasekeeper_replicas_found_damaged_total[1h])) > 0
          or sum by (instance) (
            leasekeeper_bad_blocks_total + leasekeeper_replicas_found_damaged_total > 0
            and time() - process_start_time_seconds < 3600
          )
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data, which is repaired from its peers. Check its disk and memory."

      - alert: LeasekeeperReplicasDiffered
        expr: |
          sum by (instance) (increase(leasekeeper_replica_mismatches_total[1h])) > 0
          or sum by (instance) (leasekeeper_replica_mismatches_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found replicas that differ. Its log names the range and the nodes."

      - alert: LeasekeeperRangesDiverged
        expr: leasekeeper_diverged_ranges > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $value }} ranges on {{ $labels.instance }} still differ. Run: leasekeeper scrub"

      - alert: LeasekeeperNoGoodCopy
        expr: leasekeeper_stranded_replicas > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged replicas, and finds no good copy to repair them from."

      - alert: LeasekeeperHistoriesConflicted
        expr: leasekeeper_conflicts > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps {{ $value }} copies that may have writes which the cluster lacks. Run: leasekeeper recover"

      - alert: LeasekeeperDataOutsideItsRegions
        expr: leasekeeper_outside_spans > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} may have a copy of keys that belong only in other regions. Run: leasekeeper status"

      - alert: LeasekeeperRetentionBlocked
        expr: leasekeeper_retention_blocked > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot move old entries out of the cluster. Run: leasekeeper ledger retention status"

      - alert: LeasekeeperRepairStuck
        expr: leasekeeper_damaged_replicas > 0 and increase(leasekeeper_refills_total[10m]) == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged replicas, and none is being refilled."

      # A pass takes up to 20 hours, and the age is from the start of the last whole one.
      - alert: LeasekeeperScrubBehind
        expr: leasekeeper_scrub_tables_age_seconds > 2 * 86400 or leasekeeper_scrub_ranges_age_seconds > 2 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "Some data on {{ $labels.instance }} has not been checked for two days. Run: leasekeeper scrub"

  - name: leasekeeper-nodes
    rules:
      - alert: LeasekeeperNodeDown
        expr: up{job="leasekeeper"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      # A range with replicas on both is one failure from losing its majority.
      - alert: LeasekeeperSeveralNodesDown
        expr: count(up{job="leasekeeper"} == 0 or (leasekeeper_ready == 0 unless leasekeeper_draining == 1)) >= 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes cannot serve, so one more failure may stop some ranges. Run: leasekeeper status"

      # With no node running, LeasekeeperRangesWithoutLease stays silent.
      - alert: LeasekeeperMostNodesNotReady
        expr: (sum(leasekeeper_ready) or vector(0)) < count(up{job="leasekeeper"}) / 2
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} nodes can serve."

      - alert: LeasekeeperNodeNotReady
        expr: leasekeeper_ready == 0 unless leasekeeper_draining == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but cannot serve. Its /readyz says why."

      - alert: LeasekeeperSlowSyncs
        expr: histogram_quantile(0.99, rate(leasekeeper_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of syncs on {{ $labels.instance }} is over 50 ms."

      - alert: LeasekeeperDegraded
        expr: leasekeeper_degraded == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is slower than the rest of its region or has a clogged link, and holds no leases."

      - alert: LeasekeeperDiskFull
        expr: leasekeeper_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is nearly out of disk space, and refuses writes that add data."

      - alert: LeasekeeperUpgradeNotFinal
        expr: leasekeeper_cluster_version < 5
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has had the formats and guarantees of a release before 0.5 for a day."

      - alert: LeasekeeperClockOffset
        expr: abs(leasekeeper_clock_offset_seconds) > 0.25
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 250 ms from the cluster's."

      # A node that cannot read the cluster's record overstates the age, so this takes the least.
      - alert: LeasekeeperBackupBehind
        expr: min(leasekeeper_backup_age_seconds > 0) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The continuous backup cannot restore the last {{ $value | humanizeDuration }}."

      - alert: LeasekeeperSnapshotsStuck
        expr: leasekeeper_snapshots_queued > 0 and increase(leasekeeper_snapshots_sent_total[10m]) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has snapshots queued, and sends none."

      - alert: LeasekeeperLargeKeyGroup
        expr: max by (group) (leasekeeper_group_bytes) > 256 * 1024 * 1024
        labels: {severity: ticket}
        annotations:
          summary: "The key group {{ $labels.group }} is over 256 MiB. It cannot split, so its repairs get slower as it grows."

      - alert: LeasekeeperCertificateExpiring
        expr: leasekeeper_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days."

      - alert: LeasekeeperCertificateReloadFailing
        expr: leasekeeper_certificate_reload_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot load its certificate files, and would not restart."
