package engine

import "github.com/dolthub/vitess/go/vt/sqlparser"

// A statement that fails leaves the named locks as it found them, and of one that is run again only the last run counts.
// So a take can be undone until the statement ends, and a statement that writes releases nothing before that.

// lockCalls is what the present statement has done to one named lock.
type lockCalls struct {
	// taken is how many more takes the session has than before the statement.
	taken int64
	// surplus is how many of its takes no longer count, and are released when the statement ends.
	surplus int64
}

func (l *namedLocks) callsOn(name string) *lockCalls {
	if l.calls == nil {
		l.calls = make(map[string]*lockCalls)
	}
	if l.calls[name] == nil {
		l.calls[name] = &lockCalls{}
	}
	return l.calls[name]
}

// takes counts those of the session, as its statement sees them.
func (l *namedLocks) takes(name string) int64 {
	count := l.keeper.takes(name)
	if calls := l.calls[name]; calls != nil {
		count -= calls.surplus
	}
	return count
}

// giveUp undoes takes that count, and reports whether they were valid.
func (l *namedLocks) giveUp(statement sqlparser.Statement, name string, count int64) (valid bool) {
	calls := l.callsOn(name)
	calls.surplus += count
	if writesTables(statement) {
		return l.keeper.checkValid() == nil
	}
	return l.releaseSurplus(name, count)
}

func (l *namedLocks) releaseSurplus(name string, count int64) (valid bool) {
	if count <= 0 {
		return true
	}
	l.calls[name].taken -= count
	l.calls[name].surplus -= count
	return l.keeper.release(name, count)
}

// forgetCalls undoes those of the statement so far. The locks stay taken, or a next run would queue for them again.
func (l *namedLocks) forgetCalls() {
	for _, calls := range l.calls {
		calls.surplus = max(calls.taken, 0)
	}
}

// releaseForgotten precedes a wait, in which the locks that only an earlier run took could cause a deadlock.
func (l *namedLocks) releaseForgotten() {
	for name, calls := range l.calls {
		l.releaseSurplus(name, min(calls.surplus, calls.taken))
	}
}

func (l *namedLocks) endStatement(happened bool) {
	if !happened {
		l.forgetCalls()
	}
	for name, calls := range l.calls {
		l.releaseSurplus(name, calls.surplus)
	}
	l.calls = nil
}
