package systable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// diffShape has the columns that a diff shows of each row, before and after its change.
type diffShape struct{ from, to merge.Columns }

// prefixed returns columns that are bare but for their names and types.
func prefixed(prefix string, schema sql.Schema) (columns sql.Schema) {
	for _, column := range schema {
		columns = append(columns, nullable(column.Type, prefix+column.Name)...)
	}
	return columns
}

func (s diffShape) schema() sql.Schema {
	return slices.Concat(
		prefixed("to_", s.to.Schema), texts("to_commit"), instants("to_commit_date"),
		prefixed("from_", s.from.Schema), texts("from_commit"), instants("from_commit_date"), texts("diff_type"))
}

func (s diffShape) limits(ctx *sql.Context, where Conditions) []merge.KeyLimits {
	return keyLimits(ctx, where, s.to, "to_", "from_")
}

// keyLimits reads the conditions on a primary key, whose columns are shown with these prefixes.
func keyLimits(ctx *sql.Context, where Conditions, of merge.Columns, prefixes ...string) (limits []merge.KeyLimits) {
	for _, column := range of.Key() {
		var names []string
		for _, prefix := range prefixes {
			names = append(names, prefix+column.Name)
		}
		limits = append(limits, where.limits(ctx, column, names...))
	}
	return limits
}

func (s diffShape) emitRows(ctx *sql.Context, at step, diff *merge.Diff, limits []merge.KeyLimits, emit emitter) error {
	before, after := diff.From.Columns(ctx).Into(s.from.Schema), diff.To.Columns(ctx).Into(s.to.Schema)
	fromCommit := sql.Row{at.fromName, onSessionClock(ctx, at.from.Committer.Time)}
	if at.from.Addr.IsZero() {
		fromCommit = sql.Row{nil, nil}
	}
	toCommit := sql.Row{at.toName, onSessionClock(ctx, at.to.Committer.Time)}
	for change, err := range diff.Changes(ctx, limits) {
		if err != nil {
			return err
		}
		kind := "modified"
		if change.Before == nil {
			kind = "added"
		} else if change.After == nil {
			kind = "removed"
		}
		from, to := before(ctx, change.Before), after(ctx, change.After)
		for range change.Copies {
			if err := emit(slices.Concat(to, toCommit, from, fromCommit, sql.Row{kind})); err != nil {
				return err
			}
		}
	}
	return nil
}
