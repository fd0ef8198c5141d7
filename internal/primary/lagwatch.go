package primary

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// maxEntryTimes bounds lagWatch.times. It exceeds the positions that a thousand members can have at once.
const maxEntryTimes = 4096

// lagWatch adds the lag to the leader's pictures. Every voter keeps the history, from the bulletins, so that it outlasts an election.
type lagWatch struct {
	history lag.History
	// latest is nil unless this voter leads, and knows the lag.
	latest atomic.Pointer[status.ClusterLag]

	mu sync.Mutex
	// times has those of the entries that follow some positions, so that the log is read once for each however many ask.
	times map[reflog.Position]time.Time
}

func (w *lagWatch) complete(cluster *status.Cluster, st *store.Store) {
	view := st.View()
	defer view.Release()
	timeAfter := func(position reflog.Position) time.Time { return w.timeAfter(view, position) }
	lag.Survey{Silence: protocol.Silence, TimeAfter: timeAfter}.Complete(cluster)
}

func (w *lagWatch) timeAfter(view *store.View, position reflog.Position) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if dated, isKnown := w.times[position]; isKnown {
		return dated
	}
	if w.times == nil || len(w.times) == maxEntryTimes {
		w.times = map[reflog.Position]time.Time{}
	}
	for event, err := range view.Events(max(position, view.OldestEvent())) {
		if err == nil {
			w.times[position] = event.Time
		}
		break
	}
	return w.times[position]
}

// watchLag has a task of its own, since it may wait for the disk.
func (l *leadership) watchLag(ctx context.Context) {
	for parallel.Sleep(ctx, protocol.ReportInterval) {
		var cluster status.Cluster
		if l.seat.standing().Leader == l.name {
			cluster, _ = l.picture()
		}
		l.lags.latest.Store(cluster.Lag)
	}
}

// logTime reads the clock that dates entries, which is the leader's reading of all.
func (s *surroundings) logTime(leader string) lag.Reading {
	if leader == s.name {
		return lag.Reading{Time: s.clocks.Read().Time()}
	}
	if earliest, latest, isKnown := s.clocks.ReadingOf(leader); isKnown {
		return lag.Between(earliest, latest)
	}
	return lag.Reading{Time: s.clocks.Read().Time(), Doubt: reflog.ClockTolerance}
}

// setLagClock returns the clock by which this voter measures lag, brought up to date.
func (g *Group) setLagClock() *lag.Clock {
	clock := &g.store.Lag().Clock
	clock.Note(g.logTime(g.seat.standing().Leader))
	return clock
}
