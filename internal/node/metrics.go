package node

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/relaychain/relaychain/internal/base/latency"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func (i *instance) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), scraper{i})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// scraper reads the node's figures when they are asked for, so that keeping them costs nothing meanwhile.
type scraper struct{ *instance }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (scraper) Describe(chan<- *prometheus.Desc) {}

func (s scraper) Collect(metrics chan<- prometheus.Metric) {
	out, node, stored, sql := samples(metrics), s.Status(), s.store.Stats(), s.sql.Stats()
	staleness := node.Staleness.Seconds()
	if node.Staleness < 0 {
		staleness = math.Inf(1)
	}
	out.gauge("info", "The node's identity and state.", 1,
		"name", node.Name, "role", string(node.Role), "version", node.Version, "state", string(node.State))
	out.gauge("ready", "1 if the node is current within max_staleness.", oneIf(node.State == status.Ready))
	out.gauge("staleness_seconds", "Time since the node was last provably current with the primary.", staleness)
	out.gauge("epoch", "The epoch of the node's head.", float64(node.Epoch))
	out.gauge("position", "The last entry that the node shows.", float64(node.Position))
	out.gauge("durable_position", "The last entry that is on the node's disk.", float64(node.Durable))
	out.gauge("whole_position", "The last entry at which the node had all the data that it keeps.", float64(node.Whole))
	out.gauge("disk_cache_bytes", "Size of the chunks that were read from upstream.", float64(node.CacheBytes))
	out.counter("local_reads_total",
		"Transactions that were answered locally while the node lacked data.", node.LocalReads)
	out.counter("remote_reads_total", "Transactions that needed a chunk from upstream.", node.RemoteReads)
	out.counter("remote_chunks_total", "Chunks that transactions got from upstream.", node.RemoteChunks)
	out.gauge("oldest_position", "The position after which the node has the log.", float64(node.Oldest))
	out.gauge("floor_position", "The position up to which the log may be pruned.", float64(node.Floor))
	out.gauge("refs", "Live branches and tags.", float64(node.Refs))
	out.gauge("chunks", "Stored chunks.", float64(stored.Chunks))
	out.gauge("disk_bytes", "Size of the data directory.", float64(stored.DiskBytes))
	out.counter("repairs_total", "Damaged chunks that were fetched again.", stored.Repairs)
	out.counter("received_bytes_total", "Bytes received from upstreams.", node.BytesReceived)
	out.counter("gc_passes_total", "Collection passes that finished.", s.collector.passes.Load())
	out.counter("gc_failures_total", "Collection passes that failed.", s.collector.failures.Load())
	out.counter("gc_freed_bytes_total", "Bytes that collection freed.", s.collector.bytesFreed.Load())
	if dropped := s.opts.DroppedLines; dropped != nil {
		out.counter("stderr_dropped_lines_total", "Lines that were lost while standard error was not read.", dropped())
	}
	out.gauge("sql_connections", "Open SQL connections.", float64(sql.Connections))
	out.counter("sql_refused_total", "SQL connections refused for the limit or their credentials.", sql.Refused)
	out.counter("sql_queries_total", "SQL statements.", sql.Queries)
	out.counter("sql_direct_queries_total", "SQL statements that needed no planning.", sql.Direct)
	out.counter("sql_errors_total", "SQL statements that failed.", sql.Errors)
	out.histogram("sql_statement_seconds", "How long SQL statements took.", s.sql.Times())
	out.histogram("lag_seconds", "From the time of an entry until this node showed it.", s.store.Lag().Summary())
	out.gauge("own_delay_seconds", "How long work waits for this node itself, as when it lacks CPU.", node.OwnDelay.Seconds())
	for _, upstream := range node.Upstreams {
		out.gauge("upstream_connected", "1 if the link is up.", oneIf(upstream.Connected), "address", upstream.Address)
	}
	if shown := s.shown.Load(); shown != nil {
		out.gauge("certificate_expiry_timestamp_seconds",
			"When the client_facing_cert in use expires.", float64(shown.Leaf.NotAfter.Unix()))
	}
	s.collectMirrors(out)
	out.countByKind("problems", "The node's own problems.", node.Problems)
	if s.group != nil && s.group.Leading() {
		s.collectCluster(out, node)
	} else if s.group != nil {
		// The series must exist before an election. Otherwise replicas that were lost with the last leader are in its
		// first sample, and show as no increase.
		countLost(out, 0)
	}
}

func countLost(out samples, lost int) {
	out.counter("cluster_replicas_lost_total", "Joined replicas that left by falling silent.", uint64(lost))
}

// collectCluster lets one scrape of the primaries stand for the whole cluster.
func (s scraper) collectCluster(out samples, self status.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	cluster, err := s.Cluster(ctx)
	if err != nil {
		return
	}
	var held time.Duration
	for _, member := range cluster.Nodes {
		held = max(held, member.Held)
	}
	var faults []status.Problem
	for _, finding := range httpapi.Diagnose(self, cluster, nil).Findings {
		if finding.Fault {
			faults = append(faults, finding.Problem)
		}
	}
	out.gauge("cluster_nodes",
		"Members of the cluster. Only the leader has the cluster_ metrics.", float64(len(cluster.Nodes)))
	out.gauge("cluster_hold_used_ratio",
		"The largest share of its hold that a member has used.", held.Seconds()/s.Config().Hold.Seconds())
	countLost(out, cluster.Lost)
	out.countByKind("cluster_faults", "Faults of all members.", faults)
	collectRegions(out, cluster.Nodes)
	if lag := cluster.Lag; lag != nil {
		out.gauge("cluster_worst_lag_seconds", "The worst lag of a relay or replica, silent ones included.", lag.Worst.Seconds())
		out.gauge("cluster_median_lag_seconds", "The middle one of their mean lags.", lag.Median.Seconds())
	}
}

// collectRegions counts followers by the first upstream that they list, which stays the same when they fail over.
// Those that no leader has heard, or that have not reached that upstream since they started, count under the empty name.
func collectRegions(out samples, members []status.Member) {
	all, ready := map[string]float64{}, map[string]float64{}
	for _, member := range members {
		if member.Role == status.Primary {
			continue
		}
		home := ""
		if len(member.Upstreams) > 0 {
			home = member.Upstreams[0].Name
		}
		all[home]++
		ready[home] += oneIf(member.State == status.Ready && !httpapi.Silent(member))
	}
	for home, count := range all {
		out.gauge("cluster_followers", "Followers, by the first upstream that they list.", count, "upstream", home)
		out.gauge("cluster_followers_ready",
			"Those of them that report, and are current.", ready[home], "upstream", home)
	}
}

// samples takes labels as names and values in turn.
type samples chan<- prometheus.Metric

func (s samples) gauge(name, help string, value float64, labels ...string) {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	s.send(prometheus.NewDesc("relaychain_"+name, help, nil, named), prometheus.GaugeValue, value)
}

func (s samples) counter(name, help string, value uint64) {
	s.send(prometheus.NewDesc("relaychain_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s samples) histogram(name, help string, of latency.Summary) {
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc("relaychain_"+name, help, nil, nil),
		of.Count, of.Sum, of.AtMost)
}

func (s samples) countByKind(name, help string, problems []status.Problem) {
	counts := map[status.ProblemKind]float64{}
	for _, problem := range problems {
		counts[problem.Kind]++
	}
	for kind, count := range counts {
		s.gauge(name, help, count, "kind", string(kind))
	}
}

func (s samples) send(desc *prometheus.Desc, kind prometheus.ValueType, value float64) {
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s <- metric
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
