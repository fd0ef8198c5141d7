package systable

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/errnum"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// logWindow is how many positions a backward scan of the log holds in memory.
const logWindow = 256

type rows = iter.Seq2[sql.Row, error]

// scan asks a system table for rows. It may yield more than the range, but in the order of its key.
type scan struct {
	ctx      *sql.Context
	tx       *vcs.Tx
	view     repo.View
	checkout *vcs.Checkout
	// low and high are included, and nil where the range is open.
	low, high any
	reverse   bool
	// columns are those that are wanted, or nil for all. A row may end after the last of them.
	columns []string
	where   Conditions
}

func findSystemTable(name string) *systemTable {
	text := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.Text, Nullable: true} }
	key := func(name string, t sql.Type) *sql.Column { return &sql.Column{Name: name, Type: t} }
	number := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.Uint64, Nullable: true} }
	date := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.Datetime3, Nullable: true} }
	switch name = strings.ToLower(name); name {
	case "dolt_branches":
		return &systemTable{name: name, keyed: true, rows: scan.branches, schema: sql.Schema{
			key("name", types.Text), text("hash"),
			text("latest_committer"), text("latest_committer_email"), date("latest_commit_date"),
			text("latest_commit_message"), text("remote"), text("branch"), key("dirty", types.Boolean),
			text("latest_author"), text("latest_author_email"), date("latest_author_date"),
		}}
	case "dolt_tags":
		return &systemTable{name: name, keyed: true, rows: scan.tags, schema: sql.Schema{
			key("tag_name", types.Text), text("tag_hash"), text("tagger"), text("email"), date("date"), text("message"),
		}}
	case "dolt_log":
		return &systemTable{name: name, rows: scan.commits, schema: sql.Schema{
			key("commit_hash", types.Text), text("committer"), text("email"), date("date"), text("message"),
			number("commit_order"), text("parents"), text("refs"), text("signature"),
			text("author"), text("author_email"), date("author_date"),
		}}
	case "relaychain_log":
		return &systemTable{name: name, keyed: true, rows: scan.changes, schema: sql.Schema{
			key("position", types.Uint64), text("ref"), number("incarnation"), text("kind"), text("old_hash"),
			text("new_hash"), {Name: "time", Type: types.DatetimeMaxPrecision}, text("user"),
		}}
	}
	return nil
}

func (s scan) branches() rows {
	inRef := []string{"name", "hash"}
	return s.refs(refname.BranchPrefix, inRef, func(name string, target chunk.Addr) (sql.Row, error) {
		c, err := commit.Load(s.ctx, s.view, target)
		if err != nil {
			return nil, err
		}
		return sql.Row{
			name, target.String(), c.Committer.Name, c.Committer.Email, c.Committer.Time.UTC(), c.Message,
			"", "", int8(0), c.Author.Name, c.Author.Email, c.Author.Time.UTC(),
		}, nil
	})
}

func (s scan) tags() rows {
	return s.refs(refname.TagPrefix, []string{"tag_name"}, func(name string, target chunk.Addr) (sql.Row, error) {
		tag, err := commit.LoadTag(s.ctx, s.view, target)
		if err != nil {
			return nil, err
		}
		return sql.Row{
			name, tag.Commit.String(), tag.Tagger.Name, tag.Tagger.Email, tag.Tagger.Time.UTC(), tag.Message,
		}, nil
	})
}

// refs yields a row for each ref of a kind. The row begins with the columns inRef, which are the ref's name and perhaps
// its target. If no others are wanted, no chunk is read.
func (s scan) refs(kind string, inRef []string, describe func(name string, target chunk.Addr) (sql.Row, error)) rows {
	refs := s.refsInRange(kind)
	if s.reverse {
		refs = reversed(refs)
	}
	needsChunk := func(column string) bool { return !slices.Contains(inRef, column) }
	if s.columns == nil || slices.ContainsFunc(s.columns, needsChunk) {
		refs = chunk.Prefetching(s.ctx, s.view, refs, func(ctx context.Context, ref reflog.LiveRef) error {
			_, err := s.view.Get(ctx, ref.Target)
			return err
		})
	} else {
		describe = func(name string, target chunk.Addr) (sql.Row, error) { return sql.Row{name, target.String()}, nil }
	}
	return rowFor(refs, func(ref reflog.LiveRef) (sql.Row, error) { return describe(ref.Name[len(kind):], ref.Target) })
}

// rowFor yields a row for each item, up to the first error.
func rowFor[T any](items iter.Seq2[T, error], describe func(T) (sql.Row, error)) rows {
	return func(yield func(sql.Row, error) bool) {
		for item, err := range items {
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(describe(item)) {
				return
			}
		}
	}
}

// refsInRange reads only the names that begin as both ends of the range do.
func (s scan) refsInRange(kind string) iter.Seq2[reflog.LiveRef, error] {
	low, _ := s.low.(string)
	high, bounded := s.high.(string)
	shared := 0
	for shared < min(len(low), len(high)) && low[shared] == high[shared] {
		shared++
	}
	pattern := kind + low[:shared]
	if !bounded || low != high {
		pattern += "*"
	}
	return func(yield func(reflog.LiveRef, error) bool) {
		if err := cmp.Or(s.tx.CheckRefs(s.checkout.Database), s.tx.Watch(s.checkout.Database, pattern)); err != nil {
			yield(reflog.LiveRef{}, err)
			return
		}
		for ref, err := range s.view.Refs(s.checkout.Database, kind+low[:shared]) {
			if err != nil {
				yield(ref, err)
				return
			}
			name := ref.Name[len(kind):]
			if bounded && name > high || name >= low && !yield(ref, nil) {
				return
			}
		}
	}
}

func reversed[T any](source iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var all []T
		for item, err := range source {
			if err != nil {
				yield(item, err)
				return
			}
			all = append(all, item)
		}
		for _, item := range slices.Backward(all) {
			if !yield(item, nil) {
				return
			}
		}
	}
}

func failure(err error) rows { return func(yield func(sql.Row, error) bool) { yield(nil, err) } }

func (s scan) commits() rows {
	if err := s.tx.WatchSource(s.checkout.Revision); err != nil {
		return failure(err)
	}
	log := logFor(s.ctx, s.tx, s.where, []*commit.Commit{s.checkout.Commit}, nil)
	return rowFor(log, func(c *commit.Commit) (sql.Row, error) { return logRow(c), nil })
}

func logRow(c *commit.Commit) sql.Row {
	parents := make([]string, len(c.Parents))
	for i, parent := range c.Parents {
		parents[i] = parent.String()
	}
	// The refs that point at a commit could be found only by listing all of them.
	return sql.Row{
		c.Addr.String(), c.Committer.Name, c.Committer.Email, c.Committer.Time.UTC(), c.Message, c.Height,
		strings.Join(parents, ", "), nil, c.Signature, c.Author.Name, c.Author.Email, c.Author.Time.UTC(),
	}
}

// changes fails if the range names a first position that was pruned or lost, so that a reader who follows the log
// cannot miss a change. A range from the beginning gets what the cluster keeps, or more. A node that has yet to fill
// that in refuses, but going backwards only on arrival, so that its last changes can be read.
func (s scan) changes() rows {
	tx, database := s.tx, s.checkout.Database
	if err := cmp.Or(tx.Watch(database, refname.BranchPrefix+"*"), tx.Watch(database, refname.TagPrefix+"*")); err != nil {
		return failure(err)
	}
	after, last := s.view.OldestEvent(), s.view.Head().Position
	holes := s.view.Head().Holes()
	wanted := reflog.Position(0)
	if low, _ := s.low.(uint64); low > 1 {
		wanted = reflog.Position(low - 1)
		after = wanted
		// A range may begin at the first position of an epoch, or just after the last that its promotion kept.
		if err := holes.Check(after); err != nil && holes.Check(after+1) != nil {
			return failure(err)
		}
	} else if after > 0 {
		s.ctx.Warn(errnum.Temporary, "%s", (&reflog.PrunedError{Oldest: after}).Error())
	}
	if high, bounded := s.high.(uint64); bounded {
		last = min(last, reflog.Position(high))
	}
	checkLog := sync.OnceValue(func() error { return s.tx.CheckLog(s.ctx, wanted) })
	if s.reverse {
		return s.changesBackwards(after, last, checkLog)
	}
	if err := checkLog(); err != nil {
		return failure(err)
	}
	return s.changesIn(after, last)
}

// changesBackwards is changesIn from the end. It calls checkLog before it leaves the entries that the view has unbroken.
func (s scan) changesBackwards(after, last reflog.Position, checkLog func() error) rows {
	holes, unbroken := s.view.Head().Holes(), repo.Unbroken(s.view)
	return func(yield func(sql.Row, error) bool) {
		for last > after {
			start := max(after, holes.Back(last, logWindow))
			if oldest := s.view.OldestEvent(); last > oldest {
				start = max(start, oldest)
			}
			// A window takes a jump whole and alone, as a reader from the range's beginning would meet it.
			for _, jump := range slices.Backward(s.view.Jumps()) {
				switch {
				case jump.After < after || jump.After >= last || jump.Last <= start:
				case jump.Last < last:
					start = max(start, jump.Last)
				default:
					start = jump.After
				}
			}
			if start < unbroken && checkLog() != nil {
				break
			}
			for row, err := range reversed(s.changesIn(start, last)) {
				if !yield(row, err) {
					return
				}
			}
			last = start
		}
		if err := checkLog(); err != nil {
			yield(nil, err)
		}
	}
}

// changesIn yields the database's changes in (after, last]. It fails if last lies within a jump, whose mark and net
// changes have a later position.
func (s scan) changesIn(after, last reflog.Position) rows {
	return func(yield func(sql.Row, error) bool) {
		if after >= last {
			return
		}
		for event, err := range s.view.Events(after) {
			if err = errors.Join(err, turns.SmallStep(s.ctx)); err != nil {
				yield(nil, err)
				return
			}
			if event.Position > last {
				if event.Resync && event.After < last {
					yield(nil, &reflog.PrunedError{After: event.After, Oldest: event.Position})
				}
				return
			}
			for _, row := range s.rowsOf(event) {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// rowsOf gives the database's changes in an event. A resync or a gap is a row of its own, before what it implied.
func (s scan) rowsOf(event reflog.Event) []sql.Row {
	position, when := uint64(event.Position), event.Time.UTC()
	var user any
	if event.User != "" {
		user = event.User
	}
	var marks, changes []sql.Row
	if event.Resync {
		marks = append(marks, sql.Row{position, nil, nil, "resync", nil, nil, when, user})
	}
	for _, c := range event.Changes {
		switch {
		case c.Ref.Database != s.checkout.Database:
		case c.MarksGap():
			marks = append(marks, sql.Row{position, nil, nil, "gap", nil, nil, when, user})
		case !c.Ref.IsProperty():
			from, to, incarnation := hashOrNull(c.Old), hashOrNull(c.New), uint64(c.Incarnation)
			changes = append(changes, sql.Row{position, c.Ref.Name, incarnation, event.KindOf(c), from, to, when, user})
		}
	}
	return append(marks, changes...)
}

func hashOrNull(addr chunk.Addr) any {
	if addr.IsZero() {
		return nil
	}
	return addr.String()
}
