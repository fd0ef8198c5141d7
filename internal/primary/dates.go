package primary

import (
	"context"
	"strconv"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// The leader reads the voters' clocks as it takes a write into its log, and every voter makes the entry's time of that.

// date is consensus.Config.Date.
func (g *Group) date(data []byte) (isWrite bool) {
	if isWrite = command.HasFencing(data); isWrite {
		command.PutReading(data, g.clocks.Read())
	}
	return isWrite
}

// stamp is zero unless the voter is alone, and so wants to hear its followers' clocks.
func (g *Group) stamp() protocol.Stamp {
	if s := g.seat.standing(); len(s.others()) > 0 {
		return protocol.Stamp{}
	}
	return protocol.Stamp(g.clocks.Stamp())
}

// noteClocks takes the clocks in reports whose provenance was checked.
func (l *leadership) noteClocks(reports []protocol.Report) {
	if s := l.seat.standing(); len(s.others()) > 0 {
		return
	}
	for _, r := range reports {
		if r.UnixMicro != 0 && !l.seat.roster().Rules.Forgets(r.Name) {
			l.clocks.NoteFollower(r.Name, !status.Transient(r.Name), time.UnixMicro(r.UnixMicro), clocks.Stamp(r.NotBefore))
		}
	}
}

// doubtPrefix and a position name the ref of reflog.ClusterDatabase that recordClockDoubt makes. Only its entry matters.
const doubtPrefix = reflog.PropertyPrefix + "clock-doubt-"

// recordClockDoubt makes an entry if the followers say that the time of the last one has yet to come. Readers know a
// doubt only by an entry's margin, and no client may write for a while.
func (l *leadership) recordClockDoubt(ctx context.Context) error {
	reading := l.clocks.Read()
	if !reading.TakesLatest || !l.seat.standing().proven {
		return nil
	}
	view := l.store.View()
	defer view.Release()
	last := repo.LastEvent(view)
	if !last.Time.After(reading.Earliest) || last.Margin.Earlier > last.LostStretch() {
		return nil
	}
	var ends []reflog.Update
	for live, err := range view.Refs(reflog.ClusterDatabase, doubtPrefix) {
		if err != nil {
			return err
		}
		ends = append(ends, reflog.Update{Name: live.Name, Expect: live.State})
	}
	return l.writer.replaceClusterRefs(ctx, ends, doubtPrefix+strconv.FormatUint(uint64(last.Position), 10))
}

// checkClock keeps the voter's status up to date.
func (g *Group) checkClock() {
	if s := g.seat.standing(); !s.Doubting {
		g.clocks.Keep(s.others())
		g.clocks.ForgetFollowers(g.seat.roster().Rules.Forgets)
	}
	g.setLagClock()
	g.seat.troubles.set(troubleClock, status.Clock, g.clocks.Skew())
}
