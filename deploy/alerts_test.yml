# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a region of 40 among 249 goes silent or stale after a minute
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="east"}'
        values: 40x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="east"}'
        values: 40x3 0x16
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="west"}'
        values: 209x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="west"}'
        values: 209x20
    alert_rule_test:
      - {eval_time: 1m45s, alertname: RelayChainRegionIsLostOrStale}
      - eval_time: 2m
        alertname: RelayChainRegionIsLostOrStale
        exp_alerts:
          - exp_labels: {severity: page, upstream: east}
            exp_annotations: {summary: "40 followers of east are silent or not current."}
      - eval_time: 2m
        alertname: RelayChainManyNodesRefuseReads
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "40 followers are silent or not current. Run relaychain status."}

  - name: 40 of 249 fail, spread over the regions
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="east"}'
        values: 120x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="east"}'
        values: 100x20
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="west"}'
        values: 129x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="west"}'
        values: 109x20
    alert_rule_test:
      - {eval_time: 2m, alertname: RelayChainRegionIsLostOrStale}
      - eval_time: 2m
        alertname: RelayChainManyNodesRefuseReads
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "40 followers are silent or not current. Run relaychain status."}

  - name: a small region is lost
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="island"}'
        values: 3x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="island"}'
        values: 0x20
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="west"}'
        values: 246x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="west"}'
        values: 246x20
    alert_rule_test:
      - eval_time: 2m
        alertname: RelayChainRegionIsLostOrStale
        exp_alerts:
          - exp_labels: {severity: page, upstream: island}
            exp_annotations: {summary: "3 followers of island are silent or not current."}
      - {eval_time: 2m, alertname: RelayChainManyNodesRefuseReads}

  - name: a new leader has never heard from a lost region
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream=""}'
        values: 40x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream=""}'
        values: 0x20
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="west"}'
        values: 209x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="west"}'
        values: 209x20
    alert_rule_test:
      - eval_time: 2m
        alertname: RelayChainRegionIsLostOrStale
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "40 followers of unknown upstreams are silent or not current."}

  - name: an election does not restart the wait
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="east"}'
        values: 40x2 stale
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="east"}'
        values: 0x2 stale
      - series: 'relaychain_cluster_followers{instance="primary-2", upstream="east"}'
        values: _x3 40x17
      - series: 'relaychain_cluster_followers_ready{instance="primary-2", upstream="east"}'
        values: _x3 0x17
    alert_rule_test:
      - eval_time: 1m
        alertname: RelayChainRegionIsLostOrStale
        exp_alerts:
          - exp_labels: {severity: page, upstream: east}
            exp_annotations: {summary: "40 followers of east are silent or not current."}

  - name: one dead follower, and a region that restarts, page no one
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="island"}'
        values: 1x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="island"}'
        values: 0x20
      - series: 'relaychain_cluster_followers{instance="primary-1", upstream="east"}'
        values: 40x20
      - series: 'relaychain_cluster_followers_ready{instance="primary-1", upstream="east"}'
        values: 40 0 0 40x17
    alert_rule_test:
      - {eval_time: 1m15s, alertname: RelayChainRegionIsLostOrStale}
      - {eval_time: 1m15s, alertname: RelayChainManyNodesRefuseReads}
      - {eval_time: 4m, alertname: RelayChainRegionIsLostOrStale}
      - {eval_time: 4m, alertname: RelayChainManyNodesRefuseReads}

  - name: nodes cannot be scraped
    interval: 15s
    input_series:
      - series: 'up{job="relaychain", instance="n1"}'
        values: 0x60
      - series: 'up{job="relaychain", instance="n2"}'
        values: 1x47 0x12
      - series: 'up{job="relaychain", instance="n3"}'
        values: 1x60
    alert_rule_test:
      - {eval_time: 11m, alertname: RelayChainManyNodesCannotBeScraped}
      - eval_time: 11m
        alertname: RelayChainNodeCannotBeScraped
        exp_alerts:
          - exp_labels: {severity: ticket, job: relaychain, instance: n1}
            exp_annotations: {summary: "n1 cannot be scraped."}
      - eval_time: 14m
        alertname: RelayChainManyNodesCannotBeScraped
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 nodes cannot be scraped."}

  - name: the leader is lost
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_nodes{instance="primary-1"}'
        values: 249x3 stale
    alert_rule_test:
      - {eval_time: 45s, alertname: RelayChainHasNoLeader}
      - eval_time: 2m
        alertname: RelayChainHasNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No primary leads. Writes fail, and reads will once max_staleness has passed."}

  - name: one joined replica dies, and later a region of 40, which leaves the roster before the other rules can fire
    interval: 15s
    input_series:
      - series: 'relaychain_cluster_replicas_lost_total{instance="primary-1"}'
        values: 0x19 1x39 41x40
      - series: 'relaychain_cluster_nodes{instance="primary-1"}'
        values: 249x59 209x40
    alert_rule_test:
      - {eval_time: 6m, alertname: RelayChainJoinedReplicasWereLost}
      - eval_time: 15m
        alertname: RelayChainJoinedReplicasWereLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "40 joined replicas fell silent within 5 minutes. A region may be lost."}
      - {eval_time: 21m, alertname: RelayChainJoinedReplicasWereLost}

  - name: work on a source pages nobody until half of the mirror's bound is gone
    interval: 1m
    input_series:
      - series: 'relaychain_mirror_lag_seconds{instance="primary-1", database="atlas"}'
        values: 0+60x70
      - series: 'relaychain_mirror_max_staleness_seconds{instance="primary-1", database="atlas"}'
        values: 6000x70
      - series: 'relaychain_mirror_staleness_used_ratio{instance="primary-1", database="atlas"}'
        values: 0+0.01x70
    alert_rule_test:
      - {eval_time: 49m, alertname: RelayChainMirrorIsBehind}
      - {eval_time: 49m, alertname: RelayChainMirrorIsGoingStale}
      - eval_time: 51m
        alertname: RelayChainMirrorIsGoingStale
        exp_alerts:
          - exp_labels: {severity: page, database: atlas}
            exp_annotations:
              summary: >-
                The mirror of atlas has been without its source for 51% of its max-staleness. From 100%, every node
                refuses its reads.

  - name: one mirror is paused, one falls behind across an election, and one catches up after a big commit
    interval: 15s
    input_series:
      - series: 'relaychain_mirror_paused{instance="primary-1", database="restored"}'
        values: 0x3 1x16
      - series: 'relaychain_mirror_paused{instance="primary-2", database="restored"}'
        values: 0x3 1x16
      - series: 'relaychain_mirror_lag_seconds{instance="primary-1", database="restored"}'
        values: 0+15x20
      - series: 'relaychain_mirror_lag_seconds{instance="primary-1", database="slow"}'
        values: 0+15x6 stale
      - series: 'relaychain_mirror_lag_seconds{instance="primary-2", database="slow"}'
        values: _x7 105+15x13
      - series: 'relaychain_mirror_lag_seconds{instance="primary-1", database="busy"}'
        values: 0+15x6 0x13
    alert_rule_test:
      - {eval_time: 45s, alertname: RelayChainMirrorIsPaused}
      - eval_time: 1m
        alertname: RelayChainMirrorIsPaused
        exp_alerts:
          - exp_labels: {severity: page, database: restored}
            exp_annotations: {summary: "The mirror of restored waits for an operator. Run relaychain status."}
      - {eval_time: 2m, alertname: RelayChainMirrorIsBehind}
      - eval_time: 2m15s
        alertname: RelayChainMirrorIsBehind
        exp_alerts:
          - exp_labels: {severity: page, database: slow}
            exp_annotations: {summary: "The mirror of slow last had all of its source 2m 15s ago."}

  - name: half of the followers lag, across an election
    interval: 1m
    input_series:
      - series: 'relaychain_cluster_median_lag_seconds{instance="primary-1"}'
        values: 0.005 3x2 stale
      - series: 'relaychain_cluster_median_lag_seconds{instance="primary-2"}'
        values: _x4 3x5
    alert_rule_test:
      - {eval_time: 5m, alertname: RelayChainChangesArriveLate}
      - eval_time: 6m
        alertname: RelayChainChangesArriveLate
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Half of the followers lag by over 2 s. Run relaychain status, which names the cause."}
