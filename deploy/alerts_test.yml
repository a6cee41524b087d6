# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a gap pages past its class's limit
    interval: 1m
    input_series:
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="user"}', values: '7x2'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="user"}', values: '9 9 11'}
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="system"}', values: '2x2'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="system"}', values: '2 4 0'}
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '77x2'}
      - {series: 'leasekeeper_lease_coverage{instance="a", class="system"}', values: '77x2'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperRangesWithoutLease, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: system}
            exp_annotations: {summary: "At least 2 system ranges have no lease. Run: leasekeeper status"}
      - eval_time: 2m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 7 user ranges have no lease. Run: leasekeeper status"}

  - name: ranges that wait for proof page with the command, unless the wait is brief
    interval: 1m
    input_series:
      - {series: 'leasekeeper_ranges_awaiting_proof{instance="a"}', values: '4 0 7 7 0'}
      - {series: 'leasekeeper_ranges_awaiting_proof{instance="b"}', values: '0 0 5 5 0'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperRangesAwaitProof, exp_alerts: []}
      - eval_time: 3m
        alertname: LeasekeeperRangesAwaitProof
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "At least 7 ranges wait because nodes rebooted while others were down. Bring those back. Or run leasekeeper status, and for each rebooted disk that was not restored: leasekeeper node confirm ID"
      - {eval_time: 4m, alertname: LeasekeeperRangesAwaitProof, exp_alerts: []}

  - name: a node that is being sent replicas still reports the ranges that have no majority
    interval: 1s
    input_series:
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="user"}', values: '7x120'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="user"}', values: '0x48 1+1x71'}
      - {series: 'leasekeeper_caught_up{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_ready{instance="a"}', values: '1x120'}
      - {series: 'leasekeeper_draining{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '1x48 500x71'}
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 7 user ranges have no lease. Run: leasekeeper status"}
      - eval_time: 2m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 7 user ranges have no lease. Run: leasekeeper status"}

  - name: a broken link does not page while every key is served, even as a lease moves
    interval: 1s
    input_series:
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="user"}', values: '7x120'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="user"}', values: '0+1x120'}
      - {series: 'leasekeeper_caught_up{instance="a"}', values: '1x120'}
      - {series: 'leasekeeper_ready{instance="a"}', values: '1x120'}
      - {series: 'leasekeeper_draining{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '-499x120'}
      - {series: 'leasekeeper_lease_coverage{instance="b", class="user"}', values: '500x117 77x2'}
    alert_rule_test:
      - {eval_time: 1m, alertname: LeasekeeperRangesWithoutLease, exp_alerts: []}
      - {eval_time: 2m, alertname: LeasekeeperRangesWithoutLease, exp_alerts: []}

  - name: a node that alone cannot serve is believed once some keys have gone unserved for a minute
    interval: 1s
    input_series:
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="user"}', values: '7x120'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="user"}', values: '0+1x120'}
      - {series: 'leasekeeper_caught_up{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_ready{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_draining{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_ready{instance="b"}', values: '1x120'}
      - {series: 'leasekeeper_draining{instance="b"}', values: '0x120'}
      - {series: 'leasekeeper_lease_coverage{instance="b", class="user"}', values: '1x30 500x89'}
    alert_rule_test:
      - {eval_time: 1m, alertname: LeasekeeperRangesWithoutLease, exp_alerts: []}
      - eval_time: 2m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 7 user ranges have no lease. Run: leasekeeper status"}

  - name: with no node able to serve, any is believed at once
    interval: 1s
    input_series:
      - {series: 'leasekeeper_ranges_without_lease{instance="a", class="user"}', values: '7x120'}
      - {series: 'leasekeeper_oldest_lease_gap_seconds{instance="a", class="user"}', values: '0x48 1+1x71'}
      - {series: 'leasekeeper_ready{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_draining{instance="a"}', values: '0x120'}
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '1x48 0x71'}
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 7 user ranges have no lease. Run: leasekeeper status"}

  - name: a range that has lost all five replicas pages too
    interval: 1s
    input_series:
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '1x30 500x89'}
      - {series: 'up{job="leasekeeper", instance="b"}', values: '1x30 0x89'}
      - {series: 'up{job="leasekeeper", instance="c"}', values: '1x30 0x89'}
      - {series: 'up{job="leasekeeper", instance="d"}', values: '1x30 0x89'}
      - {series: 'up{job="leasekeeper", instance="e"}', values: '1x30 0x89'}
      - {series: 'up{job="leasekeeper", instance="f"}', values: '1x30 0x89'}
    alert_rule_test:
      - {eval_time: 1m, alertname: LeasekeeperRangesWithoutLease, exp_alerts: []}
      - eval_time: 2m
        alertname: LeasekeeperRangesWithoutLease
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "At least 1 user ranges have no lease. Run: leasekeeper status"}

  - name: keys with no copy page although every node is up, and so do keys that are marked as lost
    interval: 1m
    input_series:
      - {series: 'leasekeeper_lease_coverage{instance="a", class="user"}', values: '1 500x12 1x2'}
      - {series: 'leasekeeper_ranges_with_lost_keys{instance="a"}', values: '0x13 2x2'}
    alert_rule_test:
      - {eval_time: 9m, alertname: LeasekeeperKeysNotServed, exp_alerts: []}
      - eval_time: 13m
        alertname: LeasekeeperKeysNotServed
        exp_alerts:
          - exp_labels: {severity: page, class: user}
            exp_annotations: {summary: "For ten minutes, no node that is scraped has served some user keys. Run: leasekeeper status"}
      - {eval_time: 13m, alertname: LeasekeeperKeysLost, exp_alerts: []}
      - {eval_time: 15m, alertname: LeasekeeperKeysNotServed, exp_alerts: []}
      - eval_time: 15m
        alertname: LeasekeeperKeysLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 ranges have lost keys, whose requests fail. Run: leasekeeper lost list"}

  - name: one slow recovery among many is reported, however le is spelled
    interval: 1m
    input_series:
      - {series: 'leasekeeper_lease_recovery_seconds_count{instance="a", class="user"}', values: '0 0 100 100 101'}
      - {series: 'leasekeeper_lease_recovery_seconds_bucket{instance="a", class="user", le="10.0"}', values: '0 0 100 100 100'}
      - {series: 'leasekeeper_lease_recovery_seconds_count{instance="a", class="system"}', values: '0 0 1 1 1'}
      - {series: 'leasekeeper_lease_recovery_seconds_bucket{instance="a", class="system", le="3"}', values: '0 0 1 1 1'}
    alert_rule_test:
      - {eval_time: 3m, alertname: LeasekeeperSlowRecovery, exp_alerts: []}
      - eval_time: 4m
        alertname: LeasekeeperSlowRecovery
        exp_alerts:
          - exp_labels: {severity: ticket, class: user}
            exp_annotations: {summary: "Some user ranges took longer than promised to get a lease again."}

  - name: leases may be away for a while
    interval: 1m
    input_series:
      - {series: 'leasekeeper_user_leases{instance="a"}', values: '100x10'}
      - {series: 'leasekeeper_preferred_leases{instance="a"}', values: '100 90x9'}
    alert_rule_test:
      - {eval_time: 5m, alertname: LeasekeeperLeasesAway, exp_alerts: []}
      - eval_time: 6m
        alertname: LeasekeeperLeasesAway
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Only 90% of leases are at home. Run: leasekeeper lease list --only away"}

  - name: an idle lease is renewed every 5 s
    interval: 1m
    input_series:
      - {series: 'leasekeeper_lease_renewal_entries_total{instance="idle"}', values: '0+12000x20'}
      - {series: 'leasekeeper_user_leases{instance="idle"}', values: '1000x20'}
      - {series: 'leasekeeper_system_leases{instance="idle"}', values: '0x20'}
      - {series: 'leasekeeper_lease_renewal_entries_total{instance="a"}', values: '0+36000x20'}
      - {series: 'leasekeeper_user_leases{instance="a"}', values: '1000x20'}
      - {series: 'leasekeeper_system_leases{instance="a"}', values: '0x20'}
    alert_rule_test:
      - eval_time: 20m
        alertname: LeasekeeperRenewingTooOften
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a renews its leases over twice as often as it should need to."}

  - name: one failover is not churn
    interval: 1m
    input_series:
      - {series: 'leasekeeper_lease_recovery_seconds_count{instance="a", class="user"}', values: '0 100x24 100+10x30'}
    alert_rule_test:
      - {eval_time: 24m, alertname: LeasekeeperLeasesKeepFailingOver, exp_alerts: []}
      - eval_time: 50m
        alertname: LeasekeeperLeasesKeepFailingOver
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Leases have been lost and recovered again and again for 20 minutes."}

  - name: a target that stays behind is reported, and one that is down is left to NodeDown
    interval: 1m
    input_series:
      - {series: 'leasekeeper_lease_refused_moves_total{instance="a", reason="lagging"}', values: '0+10x40'}
      - {series: 'leasekeeper_lease_refused_moves_total{instance="b", reason="unfit"}', values: '0+10x40'}
    alert_rule_test:
      - {eval_time: 20m, alertname: LeasekeeperMovesRefused, exp_alerts: []}
      - eval_time: 40m
        alertname: LeasekeeperMovesRefused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, reason: lagging}
            exp_annotations: {summary: "a cannot move leases, because their targets do not catch up."}

  - name: slow reads
    interval: 1m
    input_series:
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="read", le="0.01"}', values: '0+900x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="read", le="0.025"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="read", le="+Inf"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="read", le="0.01"}', values: '0+995x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="read", le="0.025"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="read", le="+Inf"}', values: '0+1000x30'}
    alert_rule_test:
      - eval_time: 20m
        alertname: LeasekeeperSlowReads
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, kind: read}
            exp_annotations: {summary: "The p99 of reads on a is over 10 ms."}

  - name: slow writes
    interval: 1m
    input_series:
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="write", le="0.1"}', values: '0+900x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="write", le="0.2"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="a", kind="write", le="+Inf"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="write", le="0.1"}', values: '0+995x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="write", le="0.2"}', values: '0+1000x30'}
      - {series: 'leasekeeper_request_seconds_bucket{instance="fast", kind="write", le="+Inf"}', values: '0+1000x30'}
    alert_rule_test:
      - eval_time: 20m
        alertname: LeasekeeperSlowWrites
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, kind: write}
            exp_annotations: {summary: "The p99 of writes on a is over 100 ms."}

  - name: slow syncs
    interval: 1m
    input_series:
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="a", le="0.05"}', values: '0+900x30'}
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="a", le="0.1"}', values: '0+1000x30'}
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="a", le="+Inf"}', values: '0+1000x30'}
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="fast", le="0.05"}', values: '0+995x30'}
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="fast", le="0.1"}', values: '0+1000x30'}
      - {series: 'leasekeeper_log_sync_seconds_bucket{instance="fast", le="+Inf"}', values: '0+1000x30'}
    alert_rule_test:
      - eval_time: 20m
        alertname: LeasekeeperSlowSyncs
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "The p99 of syncs on a is over 50 ms."}

  - name: a burst of refusals does not page
    interval: 30s
    input_series:
      - {series: 'leasekeeper_overloads_total{instance="a"}', values: '0+50x20'}
      - {series: 'leasekeeper_overloads_total{instance="burst"}', values: '0x18 50 50'}
      - {series: 'leasekeeper_delayed_requests_total{instance="full"}', values: '0+30000x20'}
      - {series: 'leasekeeper_delayed_requests_total{instance="hiccups"}', values: '0+500x20'}
    alert_rule_test:
      - eval_time: 10m
        alertname: LeasekeeperOverloaded
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a refuses or delays requests because it has too much to do."}
          - exp_labels: {severity: page, instance: full}
            exp_annotations: {summary: "full refuses or delays requests because it has too much to do."}

  - name: a restart is not an outage
    interval: 1m
    input_series:
      - {series: 'up{job="leasekeeper", instance="a"}', values: '1 0 0 0'}
      - {series: 'up{job="leasekeeper", instance="restarted"}', values: '1 1 0 1'}
    alert_rule_test:
      - {eval_time: 2m, alertname: LeasekeeperNodeDown, exp_alerts: []}
      - eval_time: 3m
        alertname: LeasekeeperNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: leasekeeper}
            exp_annotations: {summary: "a does not answer."}

  - name: the second node that is down pages, and one that drains does not count
    interval: 1m
    input_series:
      - {series: 'up{job="leasekeeper", instance="a"}', values: '0x9'}
      - {series: 'up{job="leasekeeper", instance="b"}', values: '1 1 1 1 0 0 0 1 1 1'}
      - {series: 'leasekeeper_ready{instance="c"}', values: '0x9'}
      - {series: 'leasekeeper_draining{instance="c"}', values: '1 1 1 1 1 1 1 0 0 0'}
    alert_rule_test:
      - {eval_time: 5m, alertname: LeasekeeperSeveralNodesDown, exp_alerts: []}
      - eval_time: 6m
        alertname: LeasekeeperSeveralNodesDown
        exp_alerts: &two
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 nodes cannot serve, so one more failure may stop some ranges. Run: leasekeeper status"}
      - {eval_time: 9m, alertname: LeasekeeperSeveralNodesDown, exp_alerts: *two}

  - name: one region of three may go, and a cluster that exports nothing pages
    interval: 1m
    input_series:
      - {series: 'up{job="leasekeeper", instance="a"}', values: '1 1 1 0 0'}
      - {series: 'up{job="leasekeeper", instance="b"}', values: '1 1 1 0 0'}
      - {series: 'up{job="leasekeeper", instance="c"}', values: '0x4'}
      - {series: 'leasekeeper_ready{instance="a"}', values: '1 1 1 stale'}
      - {series: 'leasekeeper_ready{instance="b"}', values: '1 1 1 stale'}
    alert_rule_test:
      - {eval_time: 2m, alertname: LeasekeeperMostNodesNotReady, exp_alerts: []}
      - eval_time: 4m
        alertname: LeasekeeperMostNodesNotReady
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only 0 nodes can serve."}

  - name: a draining node is not ready on purpose
    interval: 1m
    input_series:
      - {series: 'leasekeeper_ready{instance="a"}', values: '0x3'}
      - {series: 'leasekeeper_draining{instance="a"}', values: '0x3'}
      - {series: 'leasekeeper_ready{instance="b"}', values: '0x3'}
      - {series: 'leasekeeper_draining{instance="b"}', values: '1x3'}
    alert_rule_test:
      - eval_time: 3m
        alertname: LeasekeeperNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a runs but cannot serve. Its /readyz says why."}

  - name: a node that stays degraded gets a ticket
    interval: 30s
    input_series:
      - {series: 'leasekeeper_degraded{instance="a"}', values: '1x4'}
      - {series: 'leasekeeper_degraded{instance="once"}', values: '1 0x3'}
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasekeeperDegraded
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a is slower than the rest of its region or has a clogged link, and holds no leases."}

  - name: a full disk pages at once
    interval: 1m
    input_series:
      - {series: 'leasekeeper_disk_full{instance="a"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperDiskFull, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekeeperDiskFull
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a is nearly out of disk space, and refuses writes that add data."}

  - name: an upgrade is left unfinished for a day
    interval: 5m
    input_series:
      - {series: 'leasekeeper_cluster_version{instance="a"}', values: '4x300'}
      - {series: 'leasekeeper_cluster_version{instance="b"}', values: '4x200 5x100'}
    alert_rule_test:
      - {eval_time: 23h, alertname: LeasekeeperUpgradeNotFinal, exp_alerts: []}
      - eval_time: 25h
        alertname: LeasekeeperUpgradeNotFinal
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a has had the formats and guarantees of a release before 0.5 for a day."}

  - name: a clock may be wrong either way
    interval: 1m
    input_series:
      - {series: 'leasekeeper_clock_offset_seconds{instance="a"}', values: '-0.3x3'}
      - {series: 'leasekeeper_clock_offset_seconds{instance="b"}', values: '0.2x3'}
    alert_rule_test:
      - eval_time: 3m
        alertname: LeasekeeperClockOffset
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "The clock of a is over 250 ms from the cluster's."}

  - name: a long queue is fine while it moves
    interval: 1m
    input_series:
      - {series: 'leasekeeper_snapshots_queued{instance="a"}', values: '5x15'}
      - {series: 'leasekeeper_snapshots_sent_total{instance="a"}', values: '3x15'}
      - {series: 'leasekeeper_snapshots_queued{instance="b"}', values: '900x15'}
      - {series: 'leasekeeper_snapshots_sent_total{instance="b"}', values: '0+60x15'}
    alert_rule_test:
      - eval_time: 15m
        alertname: LeasekeeperSnapshotsStuck
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a has snapshots queued, and sends none."}

  - name: a large key group is named
    interval: 1m
    input_series:
      - {series: 'leasekeeper_group_bytes{instance="a", group="m/{1}"}', values: '268435456 268435457'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperLargeKeyGroup, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekeeperLargeKeyGroup
        exp_alerts:
          - exp_labels: {severity: ticket, group: "m/{1}"}
            exp_annotations: {summary: "The key group m/{1} is over 256 MiB. It cannot split, so its repairs get slower as it grows."}

  - name: certificates that end in 13 and 15 days
    interval: 1m
    input_series:
      - {series: 'leasekeeper_certificate_expiry_timestamp_seconds{instance="a", certificate="node"}', values: '1123200'}
      - {series: 'leasekeeper_certificate_expiry_timestamp_seconds{instance="a", certificate="ca"}', values: '1296000'}
    alert_rule_test:
      - eval_time: 0m
        alertname: LeasekeeperCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, certificate: node}
            exp_annotations: {summary: "The node certificate of a expires within 14 days."}

  - name: files may be unreadable while they are replaced
    interval: 1m
    input_series:
      - {series: 'leasekeeper_certificate_reload_failing{instance="a"}', values: '1x5'}
    alert_rule_test:
      - {eval_time: 4m, alertname: LeasekeeperCertificateReloadFailing, exp_alerts: []}
      - eval_time: 5m
        alertname: LeasekeeperCertificateReloadFailing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a cannot load its certificate files, and would not restart."}

  - name: damage is reported for an hour though it is repaired at once, even if the first scrape already counts it
    interval: 1m
    input_series:
      - {series: 'leasekeeper_bad_blocks_total{instance="old"}', values: '0x99 1x99'}
      - {series: 'leasekeeper_replicas_found_damaged_total{instance="old"}', values: '0x199'}
      - {series: 'process_start_time_seconds{instance="old"}', values: '0x199'}
      - {series: 'leasekeeper_bad_blocks_total{instance="new"}', values: '0x199'}
      - {series: 'leasekeeper_replicas_found_damaged_total{instance="new"}', values: '2x199'}
      - {series: 'process_start_time_seconds{instance="new"}', values: '0x199'}
    alert_rule_test:
      - eval_time: 5m
        alertname: LeasekeeperDamageFound
        exp_alerts:
          - exp_labels: {severity: ticket, instance: new}
            exp_annotations: {summary: "new has found damaged data, which is repaired from its peers. Check its disk and memory."}
      - {eval_time: 90m, alertname: LeasekeeperDamageFound, exp_alerts: []}
      - eval_time: 150m
        alertname: LeasekeeperDamageFound
        exp_alerts:
          - exp_labels: {severity: ticket, instance: old}
            exp_annotations: {summary: "old has found damaged data, which is repaired from its peers. Check its disk and memory."}
      - {eval_time: 170m, alertname: LeasekeeperDamageFound, exp_alerts: []}

  - name: every mismatch pages, and one that lasts pages again
    interval: 1m
    input_series:
      - {series: 'leasekeeper_replica_mismatches_total{instance="a"}', values: '0x69 1x20'}
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x90'}
      - {series: 'leasekeeper_diverged_ranges{instance="a"}', values: '0x69 1 1 0 0 1x15'}
    alert_rule_test:
      - {eval_time: 69m, alertname: LeasekeeperReplicasDiffered, exp_alerts: []}
      - eval_time: 72m
        alertname: LeasekeeperReplicasDiffered
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a has found replicas that differ. Its log names the range and the nodes."}
      - {eval_time: 78m, alertname: LeasekeeperRangesDiverged, exp_alerts: []}
      - eval_time: 79m
        alertname: LeasekeeperRangesDiverged
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "The replicas of 1 ranges on a still differ. Run: leasekeeper scrub"}

  - name: a kept history pages until it is deleted
    interval: 1m
    input_series:
      - {series: 'leasekeeper_conflicts{instance="a"}', values: '0 2 2 0'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperHistoriesConflicted, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekeeperHistoriesConflicted
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a keeps 2 copies that may have writes which the cluster lacks. Run: leasekeeper recover"}
      - {eval_time: 3m, alertname: LeasekeeperHistoriesConflicted, exp_alerts: []}

  - name: a copy outside its regions pages unless it is soon erased
    interval: 1m
    input_series:
      - {series: 'leasekeeper_outside_spans{instance="quick"}', values: '1x5 0x10'}
      - {series: 'leasekeeper_outside_spans{instance="stuck"}', values: '1x15'}
    alert_rule_test:
      - {eval_time: 5m, alertname: LeasekeeperDataOutsideItsRegions, exp_alerts: []}
      - eval_time: 11m
        alertname: LeasekeeperDataOutsideItsRegions
        exp_alerts:
          - exp_labels: {severity: page, instance: stuck}
            exp_annotations: {summary: "stuck may have a copy of keys that belong only in other regions. Run: leasekeeper status"}

  - name: retention may be blocked for a while
    interval: 1m
    input_series:
      - {series: 'leasekeeper_retention_blocked{instance="brief"}', values: '1x20 0x15'}
      - {series: 'leasekeeper_retention_blocked{instance="stuck"}', values: '1x35'}
    alert_rule_test:
      - {eval_time: 20m, alertname: LeasekeeperRetentionBlocked, exp_alerts: []}
      - eval_time: 31m
        alertname: LeasekeeperRetentionBlocked
        exp_alerts:
          - exp_labels: {severity: ticket, instance: stuck}
            exp_annotations: {summary: "stuck cannot move old entries out of the cluster. Run: leasekeeper ledger retention status"}

  - name: a long repair is fine while it makes progress
    interval: 1m
    input_series:
      - {series: 'leasekeeper_damaged_replicas{instance="busy"}', values: '900-10x30'}
      - {series: 'leasekeeper_refills_total{instance="busy"}', values: '0+10x30'}
      - {series: 'leasekeeper_damaged_replicas{instance="stuck"}', values: '3x30'}
      - {series: 'leasekeeper_refills_total{instance="stuck"}', values: '7x30'}
      - {series: 'leasekeeper_stranded_replicas{instance="stuck"}', values: '0 2x29'}
    alert_rule_test:
      - {eval_time: 1m, alertname: LeasekeeperNoGoodCopy, exp_alerts: []}
      - eval_time: 2m
        alertname: LeasekeeperNoGoodCopy
        exp_alerts:
          - exp_labels: {severity: page, instance: stuck}
            exp_annotations: {summary: "stuck has 2 damaged replicas, and finds no good copy to repair them from."}
      - {eval_time: 9m, alertname: LeasekeeperRepairStuck, exp_alerts: []}
      - eval_time: 20m
        alertname: LeasekeeperRepairStuck
        exp_alerts:
          - exp_labels: {severity: page, instance: stuck}
            exp_annotations: {summary: "stuck has 3 damaged replicas, and none is being refilled."}

  - name: either half of the scrub may fall behind
    interval: 1m
    input_series:
      - {series: 'leasekeeper_scrub_tables_age_seconds{instance="a"}', values: '144000 180000 100'}
      - {series: 'leasekeeper_scrub_ranges_age_seconds{instance="a"}', values: '72000 72000 180000'}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekeeperScrubBehind, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekeeperScrubBehind
        exp_alerts: &behind
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "Some data on a has not been checked for two days. Run: leasekeeper scrub"}
      - {eval_time: 2m, alertname: LeasekeeperScrubBehind, exp_alerts: *behind}

  - name: the backup falls behind, whatever a node that is cut off or starting says
    interval: 1m
    input_series:
      - {series: 'leasekeeper_backup_age_seconds{instance="a"}', values: '9 9 9 69 129'}
      - {series: 'leasekeeper_backup_age_seconds{instance="cut-off"}', values: '9+60x4'}
      - {series: 'leasekeeper_backup_age_seconds{instance="starting"}', values: '0x4'}
    alert_rule_test:
      - {eval_time: 3m, alertname: LeasekeeperBackupBehind, exp_alerts: []}
      - eval_time: 4m
        alertname: LeasekeeperBackupBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The continuous backup cannot restore the last 2m 9s."}
