package direct

import (
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// slot is the index of a literal in its statement.
type slot int

const noSlot slot = -1

// template is what a shape asks for, before any table is known.
type template struct {
	// setMinPosition is for SET @@relaychain_min_position, which has nothing else.
	setMinPosition bool

	// A select list has either items or totals.
	items    []item
	totals   []total
	database string
	// table is nil for a SELECT of functions alone.
	table       *table.Name
	conditions  []condition
	order       []string
	descending  bool
	asOf, limit slot

	mu sync.RWMutex
	// plans has nil for a table that needs the engine.
	plans map[planKey]*plan
}

type itemKind uint8

const (
	columnItem itemKind = iota
	starItem
	positionItem
	hashItem
	lastWriteItem
)

// item is one expression of the select list.
type item struct {
	kind itemKind
	// name is a column's, or else the text that names the result if it depends on arg.
	name string
	arg  slot
}

type condition struct {
	column, operator string
	value            slot
}

// parse returns nil for a shape that needs the engine.
func parse(shape string) *template {
	ast, err := sqlparser.Parse(shape)
	if err != nil {
		return nil
	}
	t := &template{asOf: noSlot, limit: noSlot}
	switch ast := ast.(type) {
	case *sqlparser.Set:
		if t.setMinPosition = len(ast.Exprs) == 1 && setsMinPosition(ast.Exprs[0]); t.setMinPosition {
			return t
		}
	case *sqlparser.Select:
		if t.readSelect(ast) {
			return t
		}
	}
	return nil
}

func setsMinPosition(set *sqlparser.SetVarExpr) bool {
	session := set.Scope == sqlparser.SetScope_Session || set.Scope == sqlparser.SetScope_None
	return session && slotOf(set.Expr) == 0 && set.Name.EqualString(MinPositionVariable)
}

// only reports whether all fields of a node are empty but those named, so that a clause we do not know is never ignored.
func only[Node any](node *Node, fields string) bool {
	v := reflect.ValueOf(node).Elem()
	for i := range v.NumField() {
		field := v.Field(i)
		empty := field.IsZero() || field.Kind() == reflect.Slice && field.Len() == 0
		if !empty && !strings.Contains(" "+fields+" ", " "+v.Type().Field(i).Name+" ") {
			return false
		}
	}
	return true
}

func (t *template) readSelect(ast *sqlparser.Select) bool {
	if ast.Lock != nil && only(ast.Lock, "") {
		ast.Lock = nil
	}
	if !only(ast, "SelectExprs From Where OrderBy Limit") || !t.readFrom(ast.From) {
		return false
	}
	if t.table != nil && t.readTotals(ast.SelectExprs) {
		return only(ast, "SelectExprs From Where") && ast.Where != nil && t.readCondition(ast.Where.Expr)
	}
	aliased := false
	for _, expr := range ast.SelectExprs {
		item, alias, ok := readItem(expr)
		if !ok || t.table == nil && item.kind <= starItem {
			return false
		}
		t.items, aliased = append(t.items, item), aliased || alias
	}
	if t.table == nil {
		return only(ast, "SelectExprs")
	}
	if ast.Where != nil && !t.readCondition(ast.Where.Expr) {
		return false
	}
	for i, order := range ast.OrderBy {
		name, descending := columnOf(order.Expr), order.Direction == sqlparser.DescScr
		if name == "" || aliased || i > 0 && descending != t.descending {
			return false
		}
		t.order, t.descending = append(t.order, name), descending
	}
	if ast.Limit != nil {
		t.limit = slotOf(ast.Limit.Rowcount)
		return t.limit != noSlot && ast.Limit.Offset == nil
	}
	return true
}

func (t *template) readFrom(from sqlparser.TableExprs) bool {
	if len(from) != 1 {
		return len(from) == 0
	}
	source, ok := from[0].(*sqlparser.AliasedTableExpr)
	if !ok || !only(source, "Expr AsOf Auth") {
		return false
	}
	name, ok := source.Expr.(sqlparser.TableName)
	if !ok || !only(&name, "Name DbQualifier") {
		return false
	}
	t.database, t.table = name.DbQualifier.String(), table.NewName(name.Name.String())
	if source.AsOf != nil {
		t.asOf = slotOf(source.AsOf.Time)
		return t.asOf != noSlot && only(source.AsOf, "Time")
	}
	return !strings.EqualFold(t.table.String(), "dual")
}

func readItem(expr sqlparser.SelectExpr) (_ item, aliased, ok bool) {
	if star, isStar := expr.(*sqlparser.StarExpr); isStar {
		return item{kind: starItem}, false, star.TableName.IsEmpty()
	}
	named, ok := expr.(*sqlparser.AliasedExpr)
	if !ok {
		return item{}, false, false
	}
	aliased = !named.As.IsEmpty()
	if name := columnOf(named.Expr); name != "" {
		return item{kind: columnItem, name: name}, aliased, true
	}
	switch expr := named.Expr.(type) {
	case *sqlparser.ColName:
		return item{kind: lastWriteItem}, aliased, expr.EqualString("@@" + LastWriteVariable)
	case *sqlparser.FuncExpr:
		if !only(expr, "Name Exprs Auth") {
			break
		}
		if expr.Name.EqualString("relaychain_position") {
			return item{kind: positionItem}, aliased, len(expr.Exprs) == 0
		}
		if len(expr.Exprs) != 1 || !expr.Name.EqualString("hashof") && !expr.Name.EqualString("dolt_hashof") {
			break
		}
		if arg, ok := expr.Exprs[0].(*sqlparser.AliasedExpr); ok && arg.As.IsEmpty() {
			hash := item{kind: hashItem, arg: slotOf(arg.Expr)}
			if !aliased {
				hash.name = named.InputExpression
			}
			return hash, aliased, hash.arg != noSlot
		}
	}
	return item{}, false, false
}

func (t *template) readCondition(expr sqlparser.Expr) bool {
	add := func(column sqlparser.Expr, operator string, value sqlparser.Expr) bool {
		c := condition{columnOf(column), operator, slotOf(value)}
		t.conditions = append(t.conditions, c)
		return c.column != "" && c.value != noSlot
	}
	switch expr := expr.(type) {
	case *sqlparser.AndExpr:
		return t.readCondition(expr.Left) && t.readCondition(expr.Right)
	case *sqlparser.RangeCond:
		return expr.Operator == sqlparser.BetweenStr && add(expr.Left, ">=", expr.From) && add(expr.Left, "<=", expr.To)
	case *sqlparser.ComparisonExpr:
		switch expr.Operator {
		case "=", "<", "<=", ">", ">=":
			return add(expr.Left, expr.Operator, expr.Right)
		}
	}
	return false
}

// columnOf returns the name of a plain column, or else nothing.
func columnOf(expr sqlparser.Expr) string {
	if column, ok := expr.(*sqlparser.ColName); ok && only(column, "Name") && !strings.HasPrefix(column.Name.String(), "@") {
		return column.Name.String()
	}
	return ""
}

func slotOf(expr sqlparser.Expr) slot {
	if value, ok := expr.(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
		if n, err := strconv.Atoi(strings.TrimPrefix(string(value.Val), ":v")); err == nil {
			return slot(n - 1)
		}
	}
	return noSlot
}
