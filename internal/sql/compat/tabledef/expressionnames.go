package tabledef

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine names an index on an expression, if the statement does not, after a hidden column that in turn is named
// after the index. So a table could have only one.

func indexesExpression(fields []*sqlparser.IndexField) bool {
	return slices.ContainsFunc(fields, func(f *sqlparser.IndexField) bool { return f.Expression != nil })
}

// freeExpressionName gives MySQL's name to an index on an expression.
func freeExpressionName(taken []string) string {
	const stem = "functional_index"
	name := stem
	for n := 2; slices.ContainsFunc(taken, func(other string) bool {
		return strings.EqualFold(other, name) || sql.IsHiddenSystemColumnForIndex(other, name)
	}); n++ {
		name = stem + "_" + strconv.Itoa(n)
	}
	return name
}

// withNamedExpressions returns the clauses that add indexes.
func (a Altered) withNamedExpressions(p phases) []*sqlparser.DDL {
	var taken []string
	for _, column := range a.Columns {
		// The hidden column of an index that an earlier release renamed has kept its name.
		isDropped := func(key TableKey) bool { return p.drops(key) && slices.Contains(key.Columns, column.Name) }
		if column.HiddenSystem && !slices.ContainsFunc(a.Keys, isDropped) {
			taken = append(taken, column.Name)
		}
	}
	for _, key := range a.Keys {
		if !p.drops(key) {
			taken = append(taken, key.Name)
		}
	}
	for _, clause := range slices.Concat(p.changes, p.indexes) {
		if clause.IndexSpec != nil {
			taken = append(taken, clause.IndexSpec.ToName.String())
		}
	}
	clauses := slices.Clone(p.indexes)
	for i, clause := range clauses {
		if clause.IndexSpec.ToName.IsEmpty() && indexesExpression(clause.IndexSpec.Fields) {
			named, spec := *clause, *clause.IndexSpec
			named.IndexSpec, spec.ToName = &spec, sqlparser.NewColIdent(freeExpressionName(taken))
			clauses[i], taken = &named, append(taken, spec.ToName.String())
		}
	}
	return clauses
}
