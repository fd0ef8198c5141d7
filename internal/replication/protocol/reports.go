package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// MaxReports bounds the reports in one message, and maxReportSize bounds each report. So whatever a relay accepts
	// from below, its own upstream accepts too.
	MaxReports    = 256
	maxReportSize = 15 << 10
	// signatureRoom is the part of maxReportSize that a node keeps for its signature and certificates.
	signatureRoom = 4 << 10
	// maxWaitingReports bounds the reports that a relay holds for its next tick. A dropped one is soon replaced.
	maxWaitingReports = 64 * MaxReports
	maxRivals         = 16
)

type reports struct {
	counter    uint64
	due        time.Duration
	prefetched []uint64
	// rivalDue is when showRival looks again.
	rivalDue time.Duration
	// durable is the position last reported, and copiedBefore is what the host had copied when it was first reported.
	durable      reflog.Position
	copiedBefore uint64
	// waiting are the reports from nodes below, which go up when flush is set. A relay passes each on once and keeps
	// none, so no report can circle in a ring.
	waiting []Report
	flush   bool
}

// hurry makes the next report due, unless the node has sent its last.
func (r *reports) hurry(now time.Duration) {
	if r.due < now+ReportInterval {
		r.due = now
	}
}

// Relay takes reports from below. They go up with the next tick, or at once if a writer may be waiting for them.
func (f *Follower) Relay(below []Report) {
	f.noteLogsBelow(below)
	room := maxWaitingReports - len(f.reports.waiting)
	f.reports.waiting = append(f.reports.waiting, below[:min(len(below), room)]...)
	if slices.ContainsFunc(below, func(r Report) bool { return len(r.Prefetched) > 0 }) {
		f.reports.flush = true
		f.report()
	}
}

// Prefetched says which of the announced shipments the node has, or does not want.
func (f *Follower) Prefetched(now time.Duration, ids []uint64) {
	if !slices.Equal(ids, f.reports.prefetched) {
		defer f.step(now)()
		f.reports.prefetched = ids
		if len(ids) > 0 {
			f.reports.due = now
		}
	}
}

// Leave sends the node's last report.
func (f *Follower) Leave(now time.Duration) {
	f.now = now
	if u := f.wayUp(); u != nil && f.start != 0 {
		last := f.ownReport(u)
		last.Leaving = true
		f.sendReports(u, append(f.reports.waiting, last))
	}
	f.reports.waiting, f.reports.due = nil, now+time.Hour
}

func (f *Follower) report() {
	state := &f.reports
	var batch []Report
	if state.flush {
		batch, state.waiting, state.flush = state.waiting, nil, false
	}
	up, isDue := f.wayUp(), f.start != 0 && f.now >= state.due
	for _, u := range f.upstreams {
		// Its primaries may have been restored from a backup, or replaced. This node's report then stops them.
		isAstray := u.fork != "" || u.offer.Route.Rules.Epoch < f.host.Head().Epoch.Number
		if isDue && (u == up || isAstray && u.routed(f.now) && !f.isStranger(u)) {
			own := []Report{f.ownReport(u)}
			if u == up {
				batch = append(batch, own...)
			} else {
				f.sendReports(u, own)
			}
			state.due = f.now + ReportInterval - TickInterval
		}
	}
	if up != nil {
		f.sendReports(up, batch)
	}
}

func (f *Follower) sendReports(u *upstream, batch []Report) {
	for part := range slices.Chunk(batch, MaxReports) {
		f.host.Send(u.address, Up{Reports: part})
	}
}

func (f *Follower) ownReport(via *upstream) Report {
	state, copied := &f.reports, f.host.Copied()
	if durable := f.host.Needed(); durable != state.durable {
		state.durable, state.copiedBefore = durable, copied
	}
	state.counter++
	head := f.host.Head()
	report := Report{
		Process: Process{Name: f.config.Self.Name, Start: f.start}, Counter: state.counter,
		Durable: state.durable, Shown: head.Mark, MAC: head.MAC, Copied: copied - state.copiedBefore,
		Stored: f.host.Stored(), Prefetched: state.prefetched, Status: f.Status(f.now), NotBefore: f.freshness.stampAt(f.now),
	}
	for _, rival := range via.offer.Route.NameConflicts.Rivals {
		if rival.Name == report.Name && len(report.Rivals) < maxRivals {
			report.Rivals = append(report.Rivals, rival.Instance)
		}
	}
	// An oversized report loses some upstreams and problems. The node's own status still shows them all.
	node := &report.Status
	for report.size() > maxReportSize-signatureRoom && len(node.Upstreams)+len(node.Problems) > 0 {
		node.Upstreams, node.Problems = node.Upstreams[:len(node.Upstreams)/2], node.Problems[:len(node.Problems)/2]
	}
	return report
}

// size is an upper bound on the report's encoded size.
func (r *Report) size() int {
	const fixed, perItem = 890, 90
	node := &r.Status
	size := fixed + perItem*(len(r.Prefetched)+len(r.Rivals)+len(node.Upstreams)+len(node.Problems)) +
		len(r.Signature) + len(r.Name) + len(node.Name) + len(node.Role) + len(node.Version) +
		len(node.Peer) + len(node.SQL) + len(node.HTTP) + len(node.State)
	for _, u := range node.Upstreams {
		size += len(u.Address) + len(u.Name)
	}
	for _, name := range node.Feeds {
		size += len(name) + 2
	}
	for name := range node.Accounts {
		size += len(name) + 8
	}
	for _, problem := range node.Problems {
		size += len(problem.Kind) + len(problem.Detail) + len(problem.Upstream)
	}
	return size
}
