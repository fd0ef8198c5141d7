package table

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/fit"
	"github.com/relaychain/relaychain/internal/sql/loaddata"
)

// buildLoad runs LOAD DATA, and returns no iterator for any other insert.
//
// The file is split, converted and encoded on other goroutines, as far as the statement and the table allow.
func buildLoad(
	ctx *sql.Context, executor sql.NodeExecBuilder, insert *plan.InsertInto, row sql.Row,
) (sql.RowIter, error) {
	file := insert.Source
	if project, ok := file.(*plan.Project); ok {
		file = project.Child
	}
	load, ok := file.(*plan.LoadData)
	if !ok {
		return nil, nil
	}
	destination, err := plan.GetInsertable(insert.Destination)
	if err != nil {
		return nil, err
	}
	s, strict := &shortcut{}, &loaddata.Strict{Schema: load.DestSch, Checks: insert.Checks()}
	if t, ok := destination.(*Table); ok {
		if err := s.lead(ctx, insert, t); err != nil {
			return nil, err
		}
	}
	isStrict := !isPlain(insert, load)
	source, err := wrapFile(ctx, executor, insert.Source, func(rows sql.RowIter) sql.RowIter {
		file := rows.(*loaddata.Rows)
		if isStrict || !file.ConvertsAside(ctx) {
			s.encoder = nil
		}
		if !file.ConvertsAside(ctx) {
			strict.Line = file.Line
			return file
		}
		s.input = &batchedRows{source: readAhead(ctx, file, s.encoder)}
		strict.Line = s.input.line
		return s.input
	})
	if err != nil {
		return nil, err
	}
	if isStrict {
		source = compat.Wrap(source, executor, strict.Over)
	}
	return s.build(ctx, executor, insert, source, row)
}

// isPlain picks the loads in which a row fits its table once each of its fields fits its column.
func isPlain(insert *plan.InsertInto, load *plan.LoadData) bool {
	hasList := len(load.ColNames) > 0 ||
		slices.ContainsFunc(load.UserVars, func(e sql.Expression) bool { return e != nil })
	needsWholeRow := func(c *sql.Column) bool {
		isLoaded := !hasList ||
			slices.ContainsFunc(load.ColNames, func(name string) bool { return strings.EqualFold(name, c.Name) })
		if c.Generated != nil {
			return true
		}
		if c.Default == nil {
			return !isLoaded && !c.Nullable && !c.AutoIncrement
		}
		return !isLoaded && !fit.IsSteady(c.Default)
	}
	return len(insert.Checks()) == 0 && !slices.ContainsFunc(load.DestSch, needsWholeRow)
}

func wrapFile(
	ctx *sql.Context, executor sql.NodeExecBuilder, source sql.Node, wrap func(sql.RowIter) sql.RowIter,
) (sql.Node, error) {
	source, _, err := transform.Node(ctx, source,
		func(_ *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if _, isFile := n.(*plan.LoadData); !isFile {
				return n, transform.SameTree, nil
			}
			return compat.Wrap(n, executor, wrap), transform.NewTree, nil
		})
	return source, err
}
