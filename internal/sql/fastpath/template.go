package fastpath

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// maxSources is the most tables that one statement may join.
const maxSources = 4

// slot is the index of a literal in its statement.
type slot int

const noSlot slot = -1

// template is what a shape asks for, before any table is known.
type template struct {
	shapeHash uint32

	// setMinPosition is for SET @@relaychain_min_position, which has nothing else.
	setMinPosition bool

	items    []item
	distinct bool
	// database is that of all the sources. A SELECT of functions alone has none of those.
	database   string
	sources    []source
	conditions []condition
	// distance may be nil. It comes before the order.
	distance      *distance
	order         []ordering
	limit, offset slot

	mu sync.RWMutex
	// plans has nil for tables that need the engine.
	plans map[planKey]*plan
}

// source is a table of the FROM clause.
type source struct {
	table *table.Name
	// alias is the name that qualifies its columns.
	alias string
	asOf  slot
	// optional marks the right side of a LEFT JOIN.
	optional bool
}

// columnName is a column as it was written. The qualifier may be empty.
type columnName struct{ qualifier, name string }

type itemKind uint8

const (
	columnItem itemKind = iota
	starItem
	totalItem
	positionItem
	hashItem
	lastWriteItem
)

// item is one expression of the select list.
type item struct {
	kind itemKind
	// column has only a qualifier for a star, and nothing for COUNT(*).
	column columnName
	total  totalKind
	// format, if not empty, is the function that writes out the column's shapes.
	format string
	// tag, if not nil, is what is shown of the column's documents.
	tag *tag
	// isDistance marks the item that shows the template's.
	isDistance bool
	alias      string
	// title is the text that names the result, if that depends on arg.
	title string
	arg   slot
}

type ordering struct {
	column     columnName
	descending bool
}

// parse returns nil for a shape that needs the engine.
func parse(shape string) *template {
	ast, err := sqlparser.Parse(shape)
	if err != nil {
		return nil
	}
	t := &template{limit: noSlot, offset: noSlot}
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

// only reports whether all fields of a node are empty but those named, so that a clause we do not know is never
// ignored.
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
	ast.Comments = nil // the scanner lets no hint through
	if !only(ast, "QueryOpts SelectExprs From Where OrderBy Limit") || !only(&ast.QueryOpts, "Distinct") {
		return false
	}
	t.distinct = ast.QueryOpts.Distinct
	for _, expr := range ast.SelectExprs {
		item, ok := readItem(expr)
		if !ok {
			item, ok = t.readDistanceItem(expr)
		}
		if !ok {
			return false
		}
		t.items = append(t.items, item)
	}
	if len(ast.From) == 0 {
		return only(ast, "SelectExprs") && t.countItems(columnItem, starItem, totalItem) == 0
	}
	for i, from := range ast.From {
		// A comma binds less tightly than JOIN, which matters only for what comes after it.
		if _, isJoin := from.(*sqlparser.JoinTableExpr); isJoin && i > 0 || !t.readFrom(from) {
			return false
		}
	}
	if ast.Where != nil && !t.readCondition(ast.Where.Expr, inWhere) {
		return false
	}
	if t.countItems(totalItem) > 0 {
		return only(ast, "SelectExprs From Where") && t.suitsTotals()
	}
	if t.distinct && t.countItems(columnItem, starItem) < len(t.items) {
		return false
	}
	order, ok := t.readDistanceOrder(ast.OrderBy)
	return ok && t.readOrder(order) && t.readLimit(ast.Limit) && (t.distance == nil || t.limit != noSlot && !t.distinct)
}

func (t *template) countItems(kinds ...itemKind) (count int) {
	for _, it := range t.items {
		if slices.Contains(kinds, it.kind) {
			count++
		}
	}
	return count
}

func (t *template) readFrom(from sqlparser.TableExpr) bool {
	join, isJoin := from.(*sqlparser.JoinTableExpr)
	if !isJoin {
		return t.readSource(from, false)
	}
	optional := join.Join == sqlparser.LeftJoinStr
	if !optional && join.Join != sqlparser.JoinStr || join.Condition.On == nil || !only(&join.Condition, "On") {
		return false
	}
	if !t.readFrom(join.LeftExpr) || !t.readSource(join.RightExpr, optional) {
		return false
	}
	if optional {
		return t.readCondition(join.Condition.On, len(t.sources)-1)
	}
	return t.readCondition(join.Condition.On, inWhere)
}

func (t *template) readSource(from sqlparser.TableExpr, optional bool) bool {
	aliased, ok := from.(*sqlparser.AliasedTableExpr)
	if !ok || !only(aliased, "Expr As AsOf Auth") || len(t.sources) == maxSources {
		return false
	}
	name, ok := aliased.Expr.(sqlparser.TableName)
	if !ok || !only(&name, "Name DbQualifier") || strings.EqualFold(name.Name.String(), "dual") {
		return false
	}
	if len(t.sources) > 0 && name.DbQualifier.String() != t.database {
		return false
	}
	s := source{table: table.NewName(name.Name.String()), alias: name.Name.String(), asOf: noSlot, optional: optional}
	if !aliased.As.IsEmpty() {
		s.alias = aliased.As.String()
	}
	if aliased.AsOf != nil {
		if s.asOf = slotOf(aliased.AsOf.Time); s.asOf == noSlot || !only(aliased.AsOf, "Time") {
			return false
		}
	}
	t.database, t.sources = name.DbQualifier.String(), append(t.sources, s)
	return true
}

func (t *template) readOrder(order sqlparser.OrderBy) bool {
	for _, by := range order {
		column, ok := columnOf(by.Expr)
		isAlias := func(it item) bool { return reflog.SameName(it.alias, column.name) }
		if !ok || slices.ContainsFunc(t.items, isAlias) {
			return false
		}
		t.order = append(t.order, ordering{column, by.Direction == sqlparser.DescScr})
	}
	return true
}

func (t *template) readLimit(limit *sqlparser.Limit) bool {
	if limit == nil {
		return true
	}
	t.limit, t.offset = slotOf(limit.Rowcount), slotOf(limit.Offset)
	return t.limit != noSlot && (t.offset != noSlot || limit.Offset == nil)
}

func readItem(expr sqlparser.SelectExpr) (_ item, ok bool) {
	if star, isStar := expr.(*sqlparser.StarExpr); isStar {
		return item{kind: starItem, column: columnName{qualifier: star.TableName.Name.String()}},
			only(&star.TableName, "Name")
	}
	named, ok := expr.(*sqlparser.AliasedExpr)
	if !ok || named.As.IsEmpty() && hasComment(named.InputExpression) { // which may be part of its name
		return item{}, false
	}
	it := item{alias: named.As.String()}
	if it.column, it.tag = readTag(named.Expr); it.tag != nil {
		if it.arg = it.tag.path; it.alias == "" {
			it.title = syntax.WithoutLeadingComma(named)
		}
		return it, true
	}
	if column, isColumn := columnOf(named.Expr); isColumn {
		it.column = column
		return it, true
	}
	switch expr := named.Expr.(type) {
	case *sqlparser.ColName:
		it.kind = lastWriteItem
		return it, expr.EqualString("@@" + LastWriteVariable)
	case *sqlparser.FuncExpr:
		ok = only(expr, "Name Exprs Auth") && it.readCall(expr)
		if (it.kind == hashItem || it.format != "" && it.arg != noSlot) && it.alias == "" {
			it.title = syntax.WithoutLeadingComma(named)
		}
		return it, ok
	}
	return it, false
}

func (it *item) readCall(call *sqlparser.FuncExpr) bool {
	switch call.Name.Lowered() {
	case "relaychain_position":
		it.kind = positionItem
		return len(call.Exprs) == 0
	case "hashof", "dolt_hashof":
		args := argumentsOf(call)
		if len(args) != 1 {
			return false
		}
		it.kind, it.arg = hashItem, slotOf(args[0])
		return it.arg != noSlot
	}
	if _, isFormat := formats[call.Name.Lowered()]; isFormat {
		return it.readFormat(call)
	}
	return it.readTotal(call)
}

// argumentsOf returns nothing unless the call and all its arguments are plain.
func argumentsOf(call *sqlparser.FuncExpr) (args []sqlparser.Expr) {
	for _, expr := range call.Exprs {
		arg, ok := expr.(*sqlparser.AliasedExpr)
		if !ok || !arg.As.IsEmpty() || !only(call, "Name Exprs Auth") {
			return nil
		}
		args = append(args, arg.Expr)
	}
	return args
}

// columnOf reads the name of a plain column.
func columnOf(expr sqlparser.Expr) (columnName, bool) {
	column, ok := expr.(*sqlparser.ColName)
	if !ok || !only(column, "Name Qualifier") || !only(&column.Qualifier, "Name") {
		return columnName{}, false
	}
	name := columnName{column.Qualifier.Name.String(), column.Name.String()}
	return name, !strings.HasPrefix(name.name, "@") && !strings.HasPrefix(name.qualifier, "@")
}

func slotOf(expr sqlparser.Expr) slot {
	if value, ok := expr.(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
		if n, err := strconv.Atoi(strings.TrimPrefix(string(value.Val), ":v")); err == nil {
			return slot(n - 1)
		}
	}
	return noSlot
}
