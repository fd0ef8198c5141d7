package direct

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// maxTotalled is the longest range that is totalled here. The engine takes a longer one: it can be interrupted, and
// reads on several cores.
const maxTotalled = 4096

// total is an aggregate of a plain column, or COUNT(*).
type total struct {
	kind   table.Total
	column string
}

// readTotals takes a select list that has only totals.
func (t *template) readTotals(list sqlparser.SelectExprs) bool {
	kinds := map[string]table.Total{"count": table.Count, "sum": table.Sum, "avg": table.Average, "min": table.Least, "max": table.Greatest}
	var totals []total
	for _, expr := range list {
		named, ok := expr.(*sqlparser.AliasedExpr)
		if !ok {
			return false
		}
		call, ok := named.Expr.(*sqlparser.FuncExpr)
		if !ok || !only(call, "Name Exprs Auth") || len(call.Exprs) != 1 {
			return false
		}
		kind, known := kinds[call.Name.Lowered()]
		switch argument, _, ok := readItem(call.Exprs[0]); {
		case known && ok && argument.kind == columnItem:
			totals = append(totals, total{kind, argument.name})
		case known && ok && argument.kind == starItem && kind == table.Count:
			totals = append(totals, total{kind: table.CountRows})
		default:
			return false
		}
	}
	// The engine finds a lone extreme of a key without reading its range.
	if len(totals) == 1 && (totals[0].kind == table.Least || totals[0].kind == table.Greatest) {
		return false
	}
	t.totals = totals
	return true
}

// fitTotals chooses a column to read for each total. COUNT(*) takes one that is searched, which any index has.
func (t *template) fitTotals(p *plan, schema sql.Schema) bool {
	for _, total := range t.totals {
		name := total.column
		if total.kind == table.CountRows {
			name = t.conditions[0].column
		}
		column := schema.IndexOfColName(name)
		if column < 0 || !total.kind.Takes(schema[column].Type) {
			return false
		}
		p.outputs, p.columns, p.totals = append(p.outputs, item{kind: columnItem}), append(p.columns, column), append(p.totals, total.kind)
	}
	return true
}

// addTotals makes the one row of the reply.
func (r *Reply) addTotals(ctx *sql.Context, rows *table.Rows) error {
	texts, err := rows.Totals(ctx, r.plan.totals, r.plan.columns, maxTotalled)
	if texts == nil {
		return cmp.Or(err, ErrDeclined)
	}
	for i, text := range texts {
		value := sqltypes.NULL
		if text != nil {
			value = sqltypes.MakeTrusted(r.Fields[i].Type, text)
		}
		r.values = append(r.values, value)
	}
	r.Rows = append(r.Rows, r.values)
	return nil
}
