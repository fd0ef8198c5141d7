package merge

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Breaches tallies the rows that break a check.
type Breaches struct {
	// Gained is how many more there are than before, and may be negative.
	Gained int64
	// Example is one of those that there are now.
	Example sql.Row
	// OnlyInUTC says that the rows may keep the check in another time zone.
	OnlyInUTC bool
}

// breach is a check that a row breaks.
type breach struct {
	expression string
	onlyInUTC  bool
}

// Breaches tests the changed rows, each by the enforced checks of its own side, and tallies them by the check's expression.
// A check that cannot be evaluated here, as one with a function of a later Dolt, counts as kept.
// So does one that reads a virtual column, in a row where a formula fails.
func (d *Diff) Breaches(ctx *sql.Context) (map[string]Breaches, error) {
	d.ExcusesFormulas = true
	ctx = ctx.WithContext(calendar.WithView(ctx.Context, &calendar.View{}))
	found := make(map[string]Breaches)
	brokenBefore, brokenAfter := d.checksOf(ctx, d.From), d.checksOf(ctx, d.To)
	for row, err := range d.Rows(ctx, tree.Progress{}) {
		if err != nil {
			return nil, err
		}
		copies := int64(row.Copies) //nolint:gosec // a count of rows
		for _, check := range brokenBefore(row.Before, row.Excused != nil) {
			tally := found[check.expression]
			tally.Gained -= copies
			found[check.expression] = tally
		}
		for _, check := range brokenAfter(row.After, row.Excused != nil) {
			found[check.expression] = Breaches{found[check.expression].Gained + copies, row.After, check.onlyInUTC}
		}
		ctx.ClearWarnings()
	}
	return found, nil
}

// checksOf returns what finds the checks that a row of a side breaks. The row may be nil.
func (d *Diff) checksOf(ctx *sql.Context, side DiffSide) func(_ sql.Row, lacksVirtual bool) []breach {
	var conditions []sql.Expression
	if side.Layout != nil {
		if r, err := coding.NewCoder(side.Layout, side.Name, &d.root.Storage).LoadRules(ctx); err == nil {
			conditions = r.Checks
		}
	}
	// A check goes by the zone if its columns may, or once it has asked for the zone, since it may keep that result.
	view, zoned := calendar.ViewOf(ctx), make([]bool, len(conditions))
	for i := range zoned {
		zoned[i] = readsAny(side.Layout, side.Layout.Message.Checks[i], mayGoByZone)
	}
	return func(row sql.Row, lacksVirtual bool) (broken []breach) {
		for i := 0; row != nil && i < len(conditions); i++ {
			if check := side.Layout.Message.Checks[i]; check.Enforced && (!lacksVirtual || !readsAny(side.Layout, check, isVirtual)) {
				view.AssumedUTC()
				result, err := sql.EvaluateCondition(ctx, conditions[i], row)
				if zoned[i] = view.AssumedUTC() || zoned[i]; err == nil && sql.IsFalse(result) {
					broken = append(broken, breach{check.Expression, zoned[i]})
				}
			}
		}
		return broken
	}
}

func readsAny(l *layout.Layout, check serial.Check, picks func(layout.Column) bool) bool {
	return slices.ContainsFunc(l.Columns, func(c layout.Column) bool { return picks(c) && layout.Mentions(check.Expression, c.Name) })
}

func isVirtual(c layout.Column) bool { return c.Virtual }

// mayGoByZone takes in a DATETIME, since a literal with an offset is brought to the zone when it is compared with one.
func mayGoByZone(c layout.Column) bool { return c.Virtual || types.IsTime(c.Codec.Type) }
