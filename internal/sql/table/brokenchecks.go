package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Breaches tallies the rows that break a check.
type Breaches struct {
	// Gained is how many more there are than before, and may be negative.
	Gained int64
	// Example is one of those that there are now.
	Example sql.Row
}

// Breaches tests the changed rows, each by the enforced checks of its own side, and tallies them by the check's expression.
// A check that cannot be evaluated here, as one with a function of a later Dolt, counts as kept.
// So does one that reads a virtual column, in a row where a formula fails.
func (d *Diff) Breaches(ctx *sql.Context) (map[string]Breaches, error) {
	d.ExcusesFormulas = true
	found := make(map[string]Breaches)
	brokenBefore, brokenAfter := d.checksOf(ctx, d.From), d.checksOf(ctx, d.To)
	for row, err := range d.Rows(ctx, tree.Progress{}) {
		if err != nil {
			return nil, err
		}
		copies := int64(row.Copies) //nolint:gosec // a count of rows
		for _, check := range brokenBefore(row.Before, row.Excused != nil) {
			tally := found[check.Expression]
			found[check.Expression] = Breaches{tally.Gained - copies, tally.Example}
		}
		for _, check := range brokenAfter(row.After, row.Excused != nil) {
			found[check.Expression] = Breaches{found[check.Expression].Gained + copies, row.After}
		}
		ctx.ClearWarnings()
	}
	return found, nil
}

// checksOf returns what finds the checks that a row of a side breaks. The row may be nil.
func (d *Diff) checksOf(ctx *sql.Context, side DiffSide) func(_ sql.Row, lacksVirtual bool) []serial.Check {
	var conditions []sql.Expression
	if side.Layout != nil {
		if r, err := newCoder(side.Layout, side.Name, &d.root.storage).loadRules(ctx); err == nil {
			conditions = r.checks
		}
	}
	return func(row sql.Row, lacksVirtual bool) (broken []serial.Check) {
		for i := 0; row != nil && i < len(conditions); i++ {
			if check := side.Layout.Message.Checks[i]; check.Enforced && (!lacksVirtual || !readsVirtual(side.Layout, check)) {
				if result, err := sql.EvaluateCondition(ctx, conditions[i], row); err == nil && sql.IsFalse(result) {
					broken = append(broken, check)
				}
			}
		}
		return broken
	}
}

func readsVirtual(l *layout.Layout, check serial.Check) bool {
	return slices.ContainsFunc(l.Columns, func(c layout.Column) bool { return c.Virtual && layout.Mentions(check.Expression, c.Name) })
}
