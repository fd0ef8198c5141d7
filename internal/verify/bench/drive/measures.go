package drive

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Measures is what one run saw.
type Measures struct {
	// Lag runs from a change's scheduled time until a read proved it on the last replica.
	Lag Percentiles `json:"lag,omitzero"`
	// ReplicaLag has a sample for each change on each replica.
	ReplicaLag Percentiles `json:"replica_lag,omitzero"`
	// Confirm runs from a change's submission until the primary confirmed it.
	Confirm Percentiles `json:"confirm,omitzero"`
	// Query runs from a query's scheduled time until its last row.
	Query Percentiles `json:"query,omitzero"`
	// EventLag and EventQuery hold the samples that overlapped an event. Lag and Query do not.
	EventLag   Percentiles `json:"event_lag,omitzero"`
	EventQuery Percentiles `json:"event_query,omitzero"`
	// ChangeDelay and QueryDelay are how late the generator itself sent things. Lag and Query include them.
	ChangeDelay Percentiles `json:"change_delay,omitzero"`
	QueryDelay  Percentiles `json:"query_delay,omitzero"`

	QueriesPerSecond float64 `json:"queries_per_second"`
	ChangesPerSecond float64 `json:"changes_per_second"`
	// ByReplica is in the order of the target's.
	ByReplica []ReplicaMeasures `json:"-"`
}

// ReplicaMeasures is one replica's share of ReplicaLag and Query.
type ReplicaMeasures struct{ Lag, Query Percentiles }

// Percentiles sums up some durations, in milliseconds, to three digits.
type Percentiles struct {
	Samples int64   `json:"samples"`
	P50     float64 `json:"p50_ms"`
	P90     float64 `json:"p90_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
}

// Findings are the things that went wrong.
type Findings struct {
	// Violations counts wrong answers.
	Violations int `json:"violations"`
	// Failures counts statements that got an error, as they do while a node is down.
	Failures int `json:"failures"`
	// RefusedReads counts the failures that were queries to replicas.
	RefusedReads int `json:"refused_reads"`
	// Examples are the first few of each.
	Examples []string `json:"examples,omitempty"`
}

// Recorder gathers the findings of all that is done on a Target. It is safe for concurrent use.
type Recorder struct {
	violations, failures errorList
	refusedReads         atomic.Int64
}

// Violation records a wrong answer that the caller has found itself.
func (r *Recorder) Violation(err error) { r.violations.add(err) }

func (r *Recorder) refusedRead(err error) {
	r.failures.add(err)
	r.refusedReads.Add(1)
}

// Sum must not be called while anything is still being recorded.
func (r *Recorder) Sum() Findings {
	sum := Findings{Violations: r.violations.count, Failures: r.failures.count}
	sum.RefusedReads = int(r.refusedReads.Load())
	for _, err := range r.violations.first {
		sum.Examples = append(sum.Examples, fmt.Sprint("violation: ", err))
	}
	for _, err := range r.failures.first {
		sum.Examples = append(sum.Examples, fmt.Sprint("failure: ", err))
	}
	return sum
}

type errorList struct {
	mu    sync.Mutex
	count int
	first []error
}

func (l *errorList) add(err error) {
	const examples = 3
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count++
	if l.count <= examples {
		l.first = append(l.first, err)
	}
}

// note records a violation if the check of this server's answer failed.
func (c *conn) note(err error) {
	if err != nil {
		c.target.Found.Violation(fmt.Errorf("%s: %w", c.server.Name, err))
	}
}

type series int

const (
	quietLag series = iota
	eventLag
	replicaLag
	confirm
	quietQuery
	eventQuery
	changeDelay
	queryDelay
	seriesCount
)

// tally keeps a histogram of microseconds for each series. There is one for each replica, so its lock is hardly shared.
type tally struct {
	mu         sync.Mutex
	histograms [seriesCount]*hdrhistogram.Histogram
}

const longest = time.Hour

func (t *tally) of(s series) *hdrhistogram.Histogram {
	if t.histograms[s] == nil {
		t.histograms[s] = hdrhistogram.New(1, longest.Microseconds(), 3)
	}
	return t.histograms[s]
}

func (t *tally) record(s series, d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.of(s).RecordValue(min(max(d, 0), longest).Microseconds()) // in range
}

func (t *tally) percentiles(s series) Percentiles {
	h := t.of(s)
	at := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{h.TotalCount(), at(50), at(90), at(99), at(99.9), at(100)}
}

// Summarize returns the percentiles of some durations.
func Summarize(times []time.Duration) Percentiles {
	var t tally
	for _, d := range times {
		t.record(quietLag, d)
	}
	return t.percentiles(quietLag)
}

func (r *Run) measures() Measures {
	var all tally
	for i := range r.replicas {
		for s, histogram := range r.replicas[i].tally.histograms {
			if histogram != nil {
				all.of(series(s)).Merge(histogram)
			}
		}
	}
	elapsed := r.load.Duration
	for i, change := range r.plan.Changes {
		p := &r.changes[i]
		elapsed = max(elapsed, p.confirmedAt, p.provenAt)
		all.record(confirm, p.confirmedAt-p.sentAt)
		if r.plan.Over > 0 {
			all.record(changeDelay, p.sentAt-change.At)
		}
		overlaps := func(event span) bool { return change.At < event.to && p.provenAt > event.from }
		if slices.ContainsFunc(r.events, overlaps) {
			all.record(eventLag, p.provenAt-change.At)
		} else if len(r.replicas) > 0 {
			all.record(quietLag, p.provenAt-change.At)
		}
	}
	m := Measures{
		Lag: all.percentiles(quietLag), EventLag: all.percentiles(eventLag), ReplicaLag: all.percentiles(replicaLag),
		Query: all.percentiles(quietQuery), EventQuery: all.percentiles(eventQuery), Confirm: all.percentiles(confirm),
		ChangeDelay: all.percentiles(changeDelay), QueryDelay: all.percentiles(queryDelay),
	}
	for i := range r.replicas {
		own := &r.replicas[i].tally
		m.ByReplica = append(m.ByReplica, ReplicaMeasures{own.percentiles(replicaLag), own.percentiles(quietQuery)})
	}
	if elapsed > 0 {
		m.ChangesPerSecond = float64(len(r.changes)) / elapsed.Seconds()
	}
	if r.load.Duration > 0 {
		m.QueriesPerSecond = float64(m.Query.Samples+m.EventQuery.Samples) / r.load.Duration.Seconds()
	}
	return m
}
