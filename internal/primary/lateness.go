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
	// slewedThen is clocks.Source.Slewed as of the first record, and firstLag the lag that it was for.
	slewedThen, firstLag time.Duration
	// alone has the entries that this clock has dated alone since another agreed with it, if hasUnconfirmed.
	alone                    repo.Lateness
	hasUnconfirmed, wasAlone bool
}

// mayBeSetRight reports whether a slew may have ended the lag. A small lag ends as soon as it is within the tolerance.
// The steady correction of a drift counts too, which can only prolong a refusal.
func (o *ownLateness) mayBeSetRight(slewed time.Duration) bool {
	return slewed-o.slewedThen > min(reflog.ClockTolerance, (o.firstLag-reflog.ClockTolerance)/2)
}

// noteUnconfirmed looks once more after a voter was added, and then keeps what it saw: the group's entries count as confirmed.
// It must not read the log, since damage that nobody else has needed would then cost an only primary its history.
func (l *leadership) noteUnconfirmed() {
	own, s := &l.lateness, l.seat.standing()
	isAlone := len(s.Members) == 1 && len(s.others()) == 0
	if !isAlone && !own.wasAlone {
		return
	}
	last, confirmed := l.seat.machine.Times()
	head := l.store.Head()
	if own.wasAlone = isAlone; isAlone {
		own.alone = repo.Lateness{From: head.Epoch.Start, After: max(0, confirmed.UnixMicro())}
	}
	own.alone.Through, own.hasUnconfirmed = head.Position, last.UnixMicro() > own.alone.After
}

// recordLateness puts in doubt what a lone voter dated before other nodes said that its clock is slow. It takes that
// back once they agree with a clock that is unchanged, since theirs were the wrong ones then.
func (l *leadership) recordLateness(ctx context.Context) error {
	lag, booted := l.clocks.Lag()
	if booted.Sub(l.lateness.booted).Abs() > reflog.ClockTolerance {
		l.lateness.Lateness, l.lateness.booted, l.lateness.hasUnconfirmed = repo.Lateness{}, booted, false
	}
	l.noteUnconfirmed()
	own, isAgreed := l.lateness.Lateness, l.clocks.Skew() == nil && !l.clocks.Read().Unconfirmed
	slewed := l.opts.Clock.Slewed()
	if isAgreed && l.lateness.mayBeSetRight(slewed) { // the record stays for good, as after a step
		own, l.lateness.Lateness = repo.Lateness{}, repo.Lateness{}
	}
	isGreater, isOver := lag > own.By && l.lateness.hasUnconfirmed, own.By > 0 && isAgreed
	if isAgreed && !l.lateness.wasAlone { // other voters have confirmed this clock, so a later lag says nothing of the past
		l.lateness.hasUnconfirmed = false
	}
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

	if own.By == 0 {
		l.lateness.slewedThen, l.lateness.firstLag = slewed, lag
	}
	// The slack spares a new entry for each report that makes the lag a little greater.
	own = l.lateness.alone
	own.By = lag + reflog.ClockTolerance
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
