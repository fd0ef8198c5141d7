package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxLatenesses bounds the refs. Past it the newest takes in each further one, and so refuses times between them too.
const maxLatenesses = 64

// ownLateness is the repo.Lateness that this process has recorded, and its clock at that time. Only one goroutine uses it.
type ownLateness struct {
	repo.Lateness
	booted time.Time
}

// recordLateness puts in doubt what a lone voter dated before its followers said that its clock is slow. It takes that
// back once they agree with a clock that is unchanged, since theirs were the wrong ones then.
func (l *leadership) recordLateness(ctx context.Context) error {
	lag, booted := l.clocks.Lag()
	if booted.Sub(l.lateness.booted).Abs() > reflog.ClockTolerance {
		l.lateness = ownLateness{booted: booted}
	}
	own := l.lateness.Lateness
	isGreater, isOver := lag > own.By, own.By > 0 && l.clocks.Skew() == nil && !l.clocks.Read().Unconfirmed
	if !isGreater && !isOver || !l.seat.standing().proven {
		return nil
	}
	view := l.store.View()
	defer view.Release()
	recorded, err := repo.Latenesses(view)
	if err != nil {
		return err
	}
	var ends []reflog.Update
	end := func(r repo.RecordedLateness) { ends = append(ends, reflog.Update{Name: r.RefName(), Expect: r.State}) }
	if i := slices.IndexFunc(recorded, func(r repo.RecordedLateness) bool { return r.Lateness == own }); i >= 0 {
		end(recorded[i])
		recorded = slices.Delete(recorded, i, i+1)
	}
	if isOver {
		if len(ends) > 0 {
			_, err = l.writer.propose(ctx, &reflog.Proposal{Database: reflog.ClusterDatabase, Scope: reflog.AnyDatabase, Updates: ends}, nil)
		}
		if err == nil {
			l.lateness.Lateness = repo.Lateness{}
		}
		return err
	}

	confirmed := l.seat.machine.ConfirmedTime()
	if !repo.LastEvent(view).Time.After(confirmed) {
		return nil
	}
	// The slack spares a new entry for each report that makes the lag a little greater.
	head := view.Head()
	own = repo.Lateness{From: head.Epoch.Start, Through: head.Position, After: max(0, confirmed.UnixMicro()), By: lag + reflog.ClockTolerance}
	whole := own
	if len(recorded) >= maxLatenesses {
		newest := recorded[len(recorded)-1]
		end(newest)
		whole = own.Join(newest.Lateness)
	}
	if err = l.writer.replaceClusterRefs(ctx, ends, whole.RefName()); err == nil {
		l.lateness.Lateness = own
	}
	return err
}
