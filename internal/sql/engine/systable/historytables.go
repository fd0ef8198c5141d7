package systable

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// past is the history of a revision, or of one table in it.
type past struct {
	host Host
	tx   *vcs.Tx
	head vcs.Revision
	// at is what HEAD stands for.
	at vcs.Name
	// The table is followed by its name, and always shown with the columns that it has at the head.
	table   string
	columns merge.Columns
}

// historyTables are found by the prefix before the name of a user's table.
var historyTables = map[string]func(past) (*computedTable, error){
	"dolt_diff_":        past.diffs,
	"dolt_commit_diff_": past.commitDiff,
	"dolt_history_":     past.history,
	"dolt_blame_":       past.blame,
}

// findHistoryTable returns nil if there is none of that name.
func findHistoryTable(ctx *sql.Context, host Host, checkout *vcs.Checkout, name string) (*computedTable, error) {
	p := past{host: host, tx: host.Tx(), head: checkout.Revision}
	name = strings.ToLower(name)
	if name == "dolt_diff" {
		return p.changedTables(), p.tx.WatchSource(p.head)
	}
	for prefix, build := range historyTables {
		if subject, matches := strings.CutPrefix(name, prefix); matches {
			t, found, err := checkout.Root.Table(ctx, checkout.Database, subject)
			if !found {
				return nil, err
			}
			p.table, p.columns = t.Name(), merge.Columns{PrimaryKeySchema: t.PrimaryKeySchema(ctx)}
			p.at = vcs.Name{Database: checkout.Database, Revision: checkout.Commit.Addr.String()}
			if err := p.tx.WatchSource(p.head); err != nil {
				return nil, err
			}
			return build(p)
		}
	}
	return nil, nil
}

// commits yields the head and its ancestors. If there are hashes, it goes straight to those that have one of them.
func (p past) commits(ctx *sql.Context, hashes []string) iter.Seq2[*commit.Commit, error] {
	if hashes == nil {
		return commit.Log(ctx, p.tx.History().Chunks, p.head.Commit)
	}
	find := func(ctx context.Context, hash string) (*commit.Commit, error) {
		return p.tx.Ancestor(ctx, p.head.Commit, hash)
	}
	reads := func(ctx context.Context, hash string) error {
		_, err := find(ctx, hash)
		return err
	}
	return func(yield func(*commit.Commit, error) bool) {
		for hash, err := range chunk.Prefetching(vcs.Probing(ctx), p.tx.History().Chunks, chunk.Each(hashes), reads) {
			var found *commit.Commit
			if err == nil {
				found, err = find(ctx, hash)
			}
			if (found != nil || err != nil) && !yield(found, err) {
				return
			}
		}
	}
}

// owners is commits for the tables that list changes, where a write counts only for the commit that owns it.
func (p past) owners(ctx *sql.Context, hashes []string) iter.Seq2[*commit.Commit, error] {
	all := p.tx.AsOwned(ctx, p.commits(ctx, nil))
	if hashes == nil {
		return all
	}
	return func(yield func(*commit.Commit, error) bool) {
		// Only the commits after an unnamed one can tell whether it was adopted.
		unnamed, lowest := make(map[chunk.Addr]bool), p.head.Commit.Height
		for c, err := range p.tx.AsOwned(ctx, p.commits(ctx, hashes)) {
			if err == nil && vcs.IsUnnamed(c) {
				unnamed[c.Addr], lowest = true, min(lowest, c.Height)
			} else if !yield(c, err) || err != nil {
				return
			}
		}
		if len(unnamed) == 0 {
			return
		}
		for c, err := range all {
			if err == nil && c.Height < lowest || (err != nil || unnamed[c.Addr]) && !yield(c, err) {
				return
			}
		}
	}
}

// eachCommit visits commits. peek makes the first reads of a visit, so that they can be prefetched.
func (p past) eachCommit(
	ctx *sql.Context, commits iter.Seq2[*commit.Commit, error], peek, visit func(*sql.Context, *commit.Commit) error,
) error {
	for c, err := range chunk.Prefetching(ctx, p.tx.History().Chunks, commits, table.InContext(ctx, peek)) {
		if err == nil {
			err = visit(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stepsTo has one for each parent. A first commit, which has tables if it is a publication, comes from an empty database
// without a name.
func stepsTo(ctx context.Context, tx *vcs.Tx, c *commit.Commit) (steps []step, _ error) {
	if len(c.Parents) == 0 {
		return []step{{from: new(commit.Commit), to: c, toName: c.Addr.String()}}, nil
	}
	parents, err := commit.LoadParents(ctx, tx.History().Chunks, c)
	if err != nil {
		return nil, err
	}
	for _, parent := range parents {
		steps = append(steps, step{parent, c, parent.Addr.String(), c.Addr.String()})
	}
	return steps, nil
}

// writers is owners without most of the commits that leave the table's rows within the limits as they were.
// It ends at once when more, which may be nil, turns false.
func (p past) writers(ctx *sql.Context, limits []merge.KeyLimits, more func() bool) iter.Seq2[*commit.Commit, error] {
	return func(yield func(*commit.Commit, error) bool) {
		present, err := p.diff(ctx, chunk.Addr{}, p.head.Commit.Root)
		if err != nil {
			yield(nil, err)
			return
		}
		sieve := commit.NewSieve(p.tx.History(), present.Digest(ctx, limits))
		for c, err := range p.tx.AsOwned(ctx, sieve.Log(ctx, p.head.Commit)) {
			if more != nil && !more() || (err != nil || !sieve.IsIdle(ctx, c)) && !yield(c, err) {
				return
			}
		}
	}
}

// eachStep is eachCommit for the steps to each commit from each of its parents.
func (p past) eachStep(
	ctx *sql.Context, commits iter.Seq2[*commit.Commit, error], peek, visit func(*sql.Context, step) error,
) error {
	fromParents := func(do func(*sql.Context, step) error) func(*sql.Context, *commit.Commit) error {
		return func(ctx *sql.Context, c *commit.Commit) error {
			steps, err := stepsTo(ctx, p.tx, c)
			for _, at := range steps {
				if err := do(ctx, at); err != nil {
					return err
				}
			}
			return err
		}
	}
	return p.eachCommit(ctx, commits, fromParents(peek), fromParents(visit))
}

// peek reads the first rows of the table that differ between two root values.
func (p past) peek(ctx *sql.Context, from, to chunk.Addr, limits []merge.KeyLimits) error {
	diff, err := p.diff(ctx, from, to)
	if err != nil {
		return err
	}
	return diff.Peek(ctx, limits)
}

func (p past) peekStep(limits []merge.KeyLimits) func(*sql.Context, step) error {
	return func(ctx *sql.Context, at step) error { return p.peek(ctx, at.from.Root, at.to.Root, limits) }
}

func (p past) diff(ctx *sql.Context, from, to chunk.Addr) (*merge.Diff, error) {
	return merge.DiffTable(ctx, p.tx.Committed(), from, to, p.table, p.table)
}

// changedTables is dolt_diff: the tables in which each commit differs from its first parent.
func (p past) changedTables() *computedTable {
	schema := slices.Concat(texts("commit_hash", "table_name", "committer", "email"), instants("date"),
		texts("message"), changeFlags(), texts("author", "author_email"), instants("author_date"))
	emitTo := func(emit emitter) func(*sql.Context, step) error {
		return func(ctx *sql.Context, at step) error {
			c := at.to
			if len(c.Parents) > 1 && at.from.Addr != c.Parents[0] {
				return nil
			}
			return at.emitTables(ctx, p.tx, "", func(ctx *sql.Context, diff *merge.Diff) (sql.Row, error) {
				flags, err := changeFlagsOf(ctx, diff)
				if flags == nil {
					return nil, err
				}
				return sql.Row{
					at.toName, diff.Name(), c.Committer.Name, c.Committer.Email, onSessionClock(ctx, c.Committer.Time), c.Message,
					flags[0], flags[1], c.Author.Name, c.Author.Email, onSessionClock(ctx, c.Author.Time),
				}, nil
			}, emit)
		}
	}
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		discard := func(sql.Row) error { return nil }
		return p.eachStep(ctx, p.owners(ctx, where.texts(ctx, "commit_hash")), emitTo(discard), emitTo(emit))
	}
	return &computedTable{schema: schema, rows: emitting(list)}
}

// diffs is dolt_diff_T: the rows in which each commit differs from each of its parents.
func (p past) diffs() (*computedTable, error) {
	shape := diffShape{p.columns, p.columns}
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		limits, parents := shape.limits(ctx, where), where.texts(ctx, "from_commit")
		commits := p.writers(ctx, limits, nil)
		if hashes := where.texts(ctx, "to_commit"); hashes != nil {
			commits = p.owners(ctx, hashes)
		}
		return p.eachStep(ctx, commits, p.peekStep(limits), func(ctx *sql.Context, at step) error {
			if parents != nil && !slices.Contains(parents, at.fromName) {
				return nil
			}
			return p.emitDiff(ctx, at, limits, emit)
		})
	}
	return &computedTable{schema: shape.schema(), rows: emitting(list)}, nil
}

func (p past) emitDiff(ctx *sql.Context, at step, limits []merge.KeyLimits, emit emitter) error {
	diff, err := p.diff(ctx, at.from.Root, at.to.Root)
	if err == nil {
		err = diff.Heed(ctx, p.tx.Lineage(at.from, at.to))
	}
	if err != nil {
		return err
	}
	return diffShape{p.columns, p.columns}.emitRows(ctx, at, diff, limits, emit)
}

// commitDiff is dolt_commit_diff_T: the rows that differ between the two revisions that the WHERE names.
func (p past) commitDiff() (*computedTable, error) {
	shape := diffShape{p.columns, p.columns}
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		from, to := where.texts(ctx, "from_commit"), where.texts(ctx, "to_commit")
		if len(from) != 1 || len(to) != 1 {
			return hook.Unsupported("dolt_commit_diff_%s needs WHERE from_commit = '...' AND to_commit = '...'",
				p.table)
		}
		at, err := (&call{ctx: ctx, host: p.host, at: p.at}).step(from[0], to[0])
		if err != nil {
			return err
		}
		return p.emitDiff(ctx, at, shape.limits(ctx, where), emit)
	}
	return &computedTable{schema: shape.schema(), rows: emitting(list)}, nil
}

// picker chooses the columns to show of one version of the table.
type picker func(merge.Columns) sql.Schema

func (p past) presentColumns(merge.Columns) sql.Schema { return p.columns.Schema }

// presentKey follows the columns of the key by their places in it, if they have been renamed.
func (p past) presentKey(then merge.Columns) sql.Schema {
	key, earlier := prefixed("", p.columns.Key()), then.Key()
	for i, column := range key {
		if len(key) == len(earlier) && then.IndexOfColName(column.Name) < 0 {
			column.Name = earlier[i].Name
		}
	}
	return key
}

// eachRow visits the rows that the table has in a commit, which are its differences from an empty database.
func (p past) eachRow(
	ctx *sql.Context, c *commit.Commit, limits []merge.KeyLimits, shown picker, visit emitter,
) error {
	return p.eachWritten(ctx, chunk.Addr{}, c.Root, limits, shown, visit)
}

// eachWritten visits the rows that were inserted or updated between two root values.
func (p past) eachWritten(
	ctx *sql.Context, from, to chunk.Addr, limits []merge.KeyLimits, shown picker, visit emitter,
) error {
	diff, err := p.diff(ctx, from, to)
	if err != nil {
		return err
	}
	columns := diff.To.Columns(ctx)
	show := columns.Into(shown(columns))
	for change, err := range diff.Changes(ctx, limits) {
		for n := change.Copies; n > 0 && change.After != nil && err == nil; n-- {
			err = visit(show(ctx, change.After))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// history is dolt_history_T: every row as it is in every commit.
func (p past) history() (*computedTable, error) {
	schema := slices.Concat(prefixed("", p.columns.Schema),
		texts("commit_hash", "committer"), nullable(types.Datetime3, "commit_date"))
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		limits := keyLimits(ctx, where, p.columns, "")
		peek := func(ctx *sql.Context, c *commit.Commit) error { return p.peek(ctx, chunk.Addr{}, c.Root, limits) }
		commits := p.commits(ctx, where.texts(ctx, "commit_hash"))
		return p.eachCommit(ctx, commits, peek, func(ctx *sql.Context, c *commit.Commit) error {
			hash := c.Addr.String()
			return p.eachRow(ctx, c, limits, p.presentColumns, func(row sql.Row) error {
				return emit(append(row, hash, c.Committer.Name, onSessionClock(ctx, c.Committer.Time)))
			})
		})
	}
	return &computedTable{schema: schema, rows: emitting(list)}, nil
}

// blame is dolt_blame_T: for each row, the latest commit in which it differs from a parent. It goes back only until it
// has found them all.
func (p past) blame() (*computedTable, error) {
	if p.columns.IsKeyless() {
		return nil, hook.Unsupported("dolt_blame_%s needs a table with a primary key", p.table)
	}
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		p.host.Gathers()
		limits := keyLimits(ctx, where, p.columns, "")
		var blamed []sql.Row
		unexplained := make(map[string]int)
		err := p.eachRow(ctx, p.head.Commit, limits, p.presentKey, func(row sql.Row) error {
			unexplained[identify(row)], blamed = len(blamed), append(blamed, row)
			return nil
		})
		if err != nil {
			return err
		}
		writers := p.writers(ctx, limits, func() bool { return len(unexplained) > 0 })
		err = p.eachStep(ctx, writers, p.peekStep(limits), func(ctx *sql.Context, at step) error {
			if len(unexplained) == 0 {
				return io.EOF
			}
			by := at.to.Committer
			cause := sql.Row{at.toName, onSessionClock(ctx, by.Time), by.Name, by.Email, at.to.Message}
			return p.eachWritten(ctx, at.from.Root, at.to.Root, limits, p.presentKey, func(row sql.Row) error {
				id := identify(row)
				if i, open := unexplained[id]; open {
					blamed[i] = append(blamed[i], cause...)
					delete(unexplained, id)
				}
				return nil
			})
		})
		if len(unexplained) > 0 {
			return cmp.Or(err, fmt.Errorf("no commit accounts for %d rows of %s", len(unexplained), p.table))
		}
		for _, row := range blamed {
			if err := emit(row); err != nil {
				return err
			}
		}
		return nil
	}
	schema := slices.Concat(prefixed("", p.columns.Key()),
		texts("commit"), instants("commit_date"), texts("committer", "email", "message"))
	return &computedTable{schema: schema, rows: emitting(list)}, nil
}

// identify tells apart the keys of one table.
func identify(key sql.Row) string {
	var id []byte
	for _, value := range key {
		id = strconv.AppendQuote(id, fmt.Sprint(value))
	}
	return string(id)
}
