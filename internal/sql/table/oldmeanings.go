package table

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A check or a formula is computed as Dolt does, since stored values and keys go by that. If a query may compute an old
// one otherwise, a write computes both, and is refused unless they agree on its row.

// queryMeanings gives rules.inQuery for the resolved expressions of the columns, and after them of the checks.
func (c *coder) queryMeanings(ctx *sql.Context, resolved []*sql.ColumnDefaultValue) (meanings map[int]sql.Expression, err error) {
	add := func(position int, text string) {
		if err != nil || resolved[position] == nil || !c.layout.HasOldMeaning(text) {
			return
		}
		// A query that fails, as over an illegal mix of collations, has no answer to differ from.
		if ctx, asked, failure := tabledef.AsInQuery(ctx, resolved[position].Expr); failure == nil {
			if meanings == nil {
				meanings = make(map[int]sql.Expression)
			}
			meanings[position], err = execution.AsItRuns(ctx, asked)
		}
	}
	for i := range c.layout.Columns {
		// An index on such an expression is not searched, so its keys decide nothing unless it is unique.
		isUniqueOn := func(index *layout.Index) bool { return index.Unique && slices.Contains(index.Declared, i) }
		if column := &c.layout.Columns[i]; !column.SystemHidden || slices.ContainsFunc(c.layout.Indexes, isUniqueOn) {
			add(i, column.Default)
		}
	}
	for i, check := range c.layout.Message.Checks {
		add(len(c.layout.Columns)+i, check.Expression)
	}
	return meanings, err
}

// refuseOldMeaning is for the rule at a position, which is that of the named column or check.
func (c *coder) refuseOldMeaning(ctx *sql.Context, position int, name string, rule sql.Expression, row sql.Row) error {
	inQuery := c.rules.inQuery[position]
	if inQuery == nil {
		return nil
	}
	stored, storedErr := rule.Eval(ctx, row)
	asked, askedErr := inQuery.Eval(ctx, row)
	if err := cmp.Or(storedErr, askedErr); err != nil || isSameValue(ctx, stored, asked) {
		return err
	}
	return hook.Unsupported("%s of %s was defined by Dolt or an earlier release, and treats the values of this row "+
		"otherwise than a query does; define it again with ALTER TABLE", name, c.table)
}

// refuseOldVirtuals follows Compute for a new row. An ALTER computes them too, and must not be stopped by one such column
// from mending another.
func (c *coder) refuseOldVirtuals(ctx *sql.Context, row sql.Row, computed []int) error {
	for _, i := range computed {
		if column := &c.layout.Columns[i]; column.Virtual {
			if err := c.refuseOldMeaning(ctx, i, column.Name, c.rules.values[i], row); err != nil {
				return err
			}
		}
	}
	return nil
}
