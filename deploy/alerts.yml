# Prometheus rules. They assume that every node is scraped under the job "relaychain".
# docs/runbook.md says what to do about each kind of fault.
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

      - alert: RelayChainManyNodesRefuseReads
        expr: avg(relaychain_ready) < 0.8
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the nodes are current."}

      - alert: RelayChainNodeIsFallingBehind
        expr: relaychain_staleness_seconds > 15
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot prove that it is current."}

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
