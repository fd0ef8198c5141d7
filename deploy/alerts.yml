# Prometheus rules. They assume that every node is scraped under the job "relaychain".
# Check them with: promtool test rules deploy/alerts_test.yml
# docs/guides/runbook.md says what to do about each kind of fault.
groups:
  - name: relaychain
    rules:
      - alert: RelayChainHasNoLeader
        expr: absent(relaychain_cluster_nodes)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No primary leads. Writes fail, and reads will once max_staleness has passed."}

      - alert: RelayChainHistoriesDiffer
        expr: relaychain_cluster_faults{kind=~"fork|contradicted"} > 0
        labels: {severity: page}
        annotations: {summary: "Some nodes have another history than the primary ({{ $labels.kind }})."}

      # A region is the followers that list the same upstream first. The leader counts them, so this needs no scrape of
      # the region itself. One follower alone is no region. The leader's own labels are dropped, so that an
      # election between two scrapes does not restart the wait.
      - alert: RelayChainRegionIsLostOrStale
        expr: |
          max by (upstream) (relaychain_cluster_followers - relaychain_cluster_followers_ready) >= 2
            and max by (upstream) (1 - relaychain_cluster_followers_ready / relaychain_cluster_followers) >= 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} followers of {{ or $labels.upstream "unknown upstreams" }} are silent or not current.'

      - alert: RelayChainManyNodesRefuseReads
        expr: |
          max(sum by (instance) (relaychain_cluster_followers - relaychain_cluster_followers_ready)) >= 2
            and sum(relaychain_cluster_followers_ready) / sum(relaychain_cluster_followers) <= 0.9
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} followers are silent or not current. Run relaychain status."}

      # Replicas that joined with a token leave the count of their region after 10 s of silence, too soon for the rules
      # above. Those that stop cleanly are not lost.
      - alert: RelayChainJoinedReplicasWereLost
        expr: |
          round(sum(increase(relaychain_cluster_replicas_lost_total[5m]))) >= 2
            and sum(increase(relaychain_cluster_replicas_lost_total[5m]))
              >= 0.1 * max(max_over_time(relaychain_cluster_nodes[5m]))
        labels: {severity: page}
        annotations: {summary: "{{ $value }} joined replicas fell silent within 5 minutes. A region may be lost."}

      - alert: RelayChainMirrorIsPaused
        expr: max by (database) (relaychain_mirror_paused) == 1
        labels: {severity: page}
        annotations: {summary: "The mirror of {{ $labels.database }} waits for an operator. Run relaychain status."}

      - alert: RelayChainMirrorIsGoingStale
        expr: max by (database) (relaychain_mirror_staleness_used_ratio) > 0.5
        labels: {severity: page}
        annotations:
          summary: >-
            The mirror of {{ $labels.database }} has been without its source for {{ $value | humanizePercentage }} of its
            max-staleness. From 100%, every node refuses its reads.

      # A lag within the mirror's own bound was agreed to.
      - alert: RelayChainMirrorIsBehind
        expr: |
          max by (database) (relaychain_mirror_lag_seconds) > 60
            unless max by (database) (relaychain_mirror_paused) == 1
            unless max by (database) (relaychain_mirror_lag_seconds < relaychain_mirror_max_staleness_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            The mirror of {{ $labels.database }} last had all of its source {{ $value | humanizeDuration }} ago.

      # A node that cannot be scraped has no series of its own, so no rule on those would notice it.
      - alert: RelayChainManyNodesCannotBeScraped
        expr: count(up{job="relaychain"} == 0) >= 2 and avg(up{job="relaychain"}) <= 0.9
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes cannot be scraped."}

      - alert: RelayChainNodeCannotBeScraped
        expr: up{job="relaychain"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped."}

      - alert: RelayChainNodeIsFallingBehind
        expr: relaychain_staleness_seconds > 15
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot prove that it is current."}

      # The median, since one dead node would hold the worst up until it is forgotten.
      - alert: RelayChainChangesArriveLate
        expr: max(relaychain_cluster_median_lag_seconds) > 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Half of the followers lag by over 2 s. Run relaychain status, which names the cause."}

      - alert: RelayChainFault
        expr: relaychain_cluster_faults > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} faults of kind {{ $labels.kind }}. Run relaychain status."}

      - alert: RelayChainHoldIsRunningOut
        expr: relaychain_cluster_hold_used_ratio > 0.5
        labels: {severity: ticket}
        annotations: {summary: "The log has grown for half a hold because one node is absent. Repair it or forget it."}

      - alert: RelayChainDiskDamagesData
        expr: increase(relaychain_repairs_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} had to fetch damaged chunks again. Run relaychain verify."}

      - alert: RelayChainCollectionFails
        expr: increase(relaychain_gc_failures_total[1h]) > 2
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot collect, so its disk will fill. See its log."}
