package expire

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// moment is a view that has all confirmed changes, and what the clocks said once it was open.
type moment struct {
	view repo.View
	ages repo.Ages
	// now is by the book's clock.
	now time.Duration
}

// madeBy is a time by which an entry had been made.
func (m moment) madeBy(position reflog.Position) time.Duration { return m.now - m.ages.Of(position) }

// ledger has each branch that one pattern selects, with a time since which it has not moved. That may be later than its
// last move, and never earlier.
type ledger struct {
	Through reflog.Position
	// Idle is by database and name.
	Idle map[string]map[string]time.Duration
}

var errSkipped = errors.New("the log has skipped entries")

// catchUp begins anew if the log no longer has all that followed the ledger. l may be nil.
func (l *ledger) catchUp(ctx context.Context, m moment, rule access.Expiry) (*ledger, error) {
	if l != nil {
		err := l.follow(ctx, m, rule.Pattern)
		if _, pruned := errors.AsType[*reflog.PrunedError](err); !pruned && !errors.Is(err, errSkipped) {
			return l, err
		}
	}
	l, err := newLedger(ctx, m, rule)
	if err == nil {
		err = l.follow(ctx, m, rule.Pattern)
	}
	if err != nil {
		return nil, err
	}
	return l, nil
}

// newLedger starts as far back as the rule needs, and as the log allows.
func newLedger(ctx context.Context, m moment, rule access.Expiry) (*ledger, error) {
	start := min(max(repo.Unbroken(m.view), m.ages.LastOlder(rule.Idle)), m.view.Head().Position)
	l := &ledger{Through: start, Idle: map[string]map[string]time.Duration{}}
	databases, err := m.view.Databases()
	if err != nil {
		return nil, err
	}
	ofDatabases, ofNames := rule.Pattern.Split()
	prefix, _, _ := strings.Cut(ofNames, "*")
	since, pacer := m.madeBy(start), new(pace.Pacer)
	for _, database := range databases {
		if !access.Pattern(ofDatabases).Matches(reflog.Ref{Database: database}) {
			continue
		}
		for live, err := range pace.Each(pacer, m.view.Refs(database, reflog.BranchPrefix+prefix)) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			if rule.Pattern.Matches(live.Ref) {
				l.note(live.Ref, since)
			}
		}
	}
	return l, nil
}

func (l *ledger) follow(ctx context.Context, m moment, pattern access.Pattern) error {
	var pacer pace.Pacer
	for event, err := range m.view.Events(l.Through) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if event.Resync { // it shows nothing of a branch that has moved and moved back
			return errSkipped
		}
		for _, c := range event.Changes {
			pacer.Step()
			switch {
			case !strings.HasPrefix(c.Ref.Name, reflog.BranchPrefix) || !pattern.Matches(c.Ref):
			case c.Kind == reflog.Delete:
				l.drop(c.Ref)
			default:
				l.note(c.Ref, m.madeBy(event.Position))
			}
		}
		l.Through = event.Position
	}
	return nil
}

// note copies the names, which may be part of a large entry.
func (l *ledger) note(branch reflog.Ref, since time.Duration) {
	if l.Idle[branch.Database] == nil {
		l.Idle[strings.Clone(branch.Database)] = map[string]time.Duration{}
	}
	l.Idle[branch.Database][strings.Clone(branch.Name)] = since
}

func (l *ledger) drop(branch reflog.Ref) {
	if delete(l.Idle[branch.Database], branch.Name); len(l.Idle[branch.Database]) == 0 {
		delete(l.Idle, branch.Database)
	}
}
