package naming

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// After a join with USING or NATURAL, the engine reorders the columns of `t.*`, and knows the shared columns only by
// their names and only until the next join. So it never sees such a join. The statement is restated with ON, its `*`
// is spelt out, and each bare name of a shared column is given its table. That needs the columns of the tables, so it
// is done before each run, and undone afterwards.
//
// Two more faults need those columns. Once a query has an aggregate, the engine takes an ambiguous name for the first
// table's. And in GROUP BY or an expression of ORDER BY, it takes an outer query's column for an alias of the same
// name, and misses an alias that has a capital.

// ColumnNames lists the columns of a stored table, a view or a table function.
type ColumnNames func(sqlparser.TableExpr) ([]string, error)

// ResolveNames changes a statement until restore is called, which must be done even after an error.
func ResolveNames(statement sqlparser.Statement, namesOf ColumnNames) (restore func(), _ error) {
	r, needed := &columnResolver{namesOf: namesOf}, false
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		query, selects := node.(*sqlparser.Select)
		needed = needed || sharesColumns(node) || upsertReadsNames(node) ||
			selects && (groupsJoinByBareNames(query) || mayMissAliases(query, statement) ||
				mayReadOuterInHaving(query, statement) || node != statement && hasSeveralStars(query))
		return !needed
	})
	if needed {
		r.copies = syntax.BudgetFor(statement)
		r.statement(statement)
	}
	return r.restore, r.err
}

// hasSeveralStars picks a query that may double its columns, which are then counted.
func hasSeveralStars(query *sqlparser.Select) bool {
	first := slices.IndexFunc(
		query.SelectExprs,
		func(e sqlparser.SelectExpr) bool { return syntax.IsStar(sqlparser.SelectExprs{e}) },
	)
	return first >= 0 && syntax.IsStar(query.SelectExprs[first+1:])
}

func sharesColumns(node sqlparser.SQLNode) bool {
	join, joins := node.(*sqlparser.JoinTableExpr)
	return joins && (len(join.Condition.Using) > 0 || strings.HasPrefix(join.Join, "natural"))
}

func groupsJoinByBareNames(query *sqlparser.Select) bool {
	if len(query.From) == 0 {
		return false
	}
	if _, single := query.From[0].(*sqlparser.AliasedTableExpr); single && len(query.From) == 1 {
		return false
	}
	groups, bare := len(query.GroupBy) > 0, false
	for _, clause := range []sqlparser.SQLNode{query.SelectExprs, query.GroupBy, query.OrderBy} {
		syntax.WalkSyntax(clause, func(node sqlparser.SQLNode) bool {
			call, calls := node.(*sqlparser.FuncExpr)
			_, lists := node.(*sqlparser.GroupConcatExpr)
			groups, bare = groups || lists || calls && syntax.IsAggregateCall(call), bare || BareName(node) != nil
			return true
		})
	}
	return groups && bare
}

func mayMissAliases(query *sqlparser.Select, statement sqlparser.Statement) (found bool) {
	nested := sqlparser.SQLNode(query) != statement
	clauses := []sqlparser.SQLNode{query.GroupBy}
	for _, key := range query.OrderBy {
		clauses = append(clauses, key.Expr)
	}
	for _, clause := range clauses {
		syntax.WalkSyntax(clause, func(node sqlparser.SQLNode) bool {
			result := aliasCalled(query, node)
			found = found || result != nil && (nested || hasCapital(result.As))
			return true
		})
	}
	return found
}

func hasCapital(name sqlparser.ColIdent) bool { return name.String() != name.Lowered() }

// aliasCalled returns the result whose alias a bare name may stand for, or nil.
func aliasCalled(query *sqlparser.Select, name sqlparser.SQLNode) *sqlparser.AliasedExpr {
	for _, result := range query.SelectExprs {
		if e, ok := result.(*sqlparser.AliasedExpr); ok && BareName(name) != nil && e.As.Equal(BareName(name).Name) {
			return e
		}
	}
	return nil
}

type columnResolver struct {
	namesOf ColumnNames
	undo    []func()
	// stars, unless it is nil, is given the columns of each star.
	stars map[*sqlparser.StarExpr][]fromColumn
	// meant, unless it is nil, is given what the names mean, and the clauses that may name results are not restated.
	meant *meanings
	// froms has the columns of the tables of each query so far.
	froms  map[*sqlparser.Select]fromColumns
	copies *syntax.CopyBudget
	// aliases counts those that aliasPrivately has given.
	aliases int
	err     error
}

func change[T any](r *columnResolver, place *T, value T) {
	old := *place
	*place, r.undo = value, append(r.undo, func() { *place = old })
}

// copy gives the expression itself once there are too many copies, and fails the statement.
func (r *columnResolver) copy(e sqlparser.Expr) sqlparser.Expr {
	copied, err := r.copies.Copy(e)
	r.err = cmp.Or(r.err, err)
	return copied
}

func (r *columnResolver) restore() {
	for _, undo := range slices.Backward(r.undo) {
		undo()
	}
}

// nameScope has what the names in one query may mean.
type nameScope struct {
	outer *nameScope
	// withs has the columns of each table of a WITH, by its name in lower case.
	withs map[string][]string
	from  fromColumns
}

// fromColumns are those of a FROM, or of a part of it.
type fromColumns struct {
	// shown are those of `*`, and all those of each table in turn.
	shown, all []fromColumn
	shares     bool
}

type fromColumn struct {
	// written differs from table if that has its alias from aliasNamesakes, and so not in the text.
	table, written sqlparser.TableName
	name           string
	// shared is set if the name also stands for a column of another table.
	shared bool
}

func (c fromColumn) reference() *sqlparser.ColName {
	return &sqlparser.ColName{Qualifier: c.table, Name: sqlparser.NewColIdent(c.name)}
}

func called(columns []fromColumn, name string) []fromColumn {
	return slices.DeleteFunc(slices.Clone(columns), func(c fromColumn) bool { return !reflog.SameName(c.name, name) })
}

func (r *columnResolver) statement(statement sqlparser.Statement) {
	scope := r.withs(withOf(statement), nil)
	switch s := statement.(type) {
	case sqlparser.SelectStatement:
		r.Query(s, nil)
	case *sqlparser.Update:
		scope.from = r.tables(s.TableExprs, scope)
		r.qualify(scope, nil, s.Exprs, s.Where, s.OrderBy)
	case *sqlparser.Delete:
		scope.from = r.tables(s.TableExprs, scope)
		r.qualify(scope, nil, s.Where, s.OrderBy)
	default:
		syntax.WalkSyntax(statement, func(node sqlparser.SQLNode) bool {
			switch n := node.(type) {
			case *sqlparser.With:
			case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
				if query, ok := n.(sqlparser.SelectStatement); ok {
					r.Query(query, scope)
				} else {
					r.statement(n.(sqlparser.Statement))
				}
			default:
				return true
			}
			return false
		})
		if insert, ok := statement.(*sqlparser.Insert); ok {
			r.upsert(insert)
		}
	}
}

// withs returns a new scope, even if there is no WITH.
func (r *columnResolver) withs(with *sqlparser.With, outer *nameScope) *nameScope {
	scope := &nameScope{outer: outer, withs: make(map[string][]string)}
	if with == nil {
		return scope
	}
	for _, table := range with.Ctes {
		query, ok := table.Expr.(*sqlparser.Subquery)
		if !ok {
			continue
		}
		name := strings.ToLower(table.As.String())
		known := func(names []string) { scope.withs[name] = renamed(names, table.Columns) }
		if with.Recursive {
			r.queryThen(query.Select, scope, known)
		} else {
			known(r.Query(query.Select, scope))
		}
	}
	return scope
}

func renamed(names []string, given sqlparser.Columns) []string {
	if len(given) > 0 {
		names = nil
	}
	for _, name := range given {
		names = append(names, name.String())
	}
	return names
}

// Query returns the names of the results.
func (r *columnResolver) Query(query sqlparser.SelectStatement, outer *nameScope) (names []string) {
	r.queryThen(query, outer, func(results []string) { names = results })
	return names
}

// queryThen tells the names of the results as soon as the first SELECT has given them.
func (r *columnResolver) queryThen(query sqlparser.SelectStatement, outer *nameScope, known func([]string)) {
	scope := r.withs(withOf(query), outer)
	switch q := query.(type) {
	case *sqlparser.ParenSelect:
		r.queryThen(q.Select, scope, known)
	case *sqlparser.SetOp:
		r.queryThen(q.Left, scope, known)
		r.Query(q.Right, scope)
	case *sqlparser.Select:
		scope.from = r.tables(q.From, scope)
		if r.froms == nil {
			r.froms = make(map[*sqlparser.Select]fromColumns)
		}
		r.froms[q] = scope.from
		names, aliases := r.results(q, scope.from)
		r.qualify(scope, nil, q.SelectExprs, q.Where, q.Window)
		if r.meant != nil {
			r.noteLaterClauses(q, scope, names, aliases)
			known(names)
			return
		}
		for i, key := range q.GroupBy {
			if result := resultCalled(q, key); result != nil {
				// A result comes before the columns of outer queries, and settles an ambiguous name.
				name := BareName(key).Name.String()
				if len(called(scope.from.shown, name)) != 1 && len(scope.find(name)) > 0 {
					change(r, &q.GroupBy[i], r.copy(result))
				} else if len(called(scope.from.shown, name)) == 0 {
					continue
				}
			} else if columns := starColumnsCalled(q, scope.from, key); len(columns) == 1 {
				change(r, &q.GroupBy[i], sqlparser.Expr(columns[0].reference()))
			}
			r.spellOutAliases(q, scope, &q.GroupBy[i])
		}
		r.qualify(scope, nil, q.GroupBy)
		r.settleOuterInHaving(q, scope)
		r.settleByStars(q, scope.from)
		r.qualify(scope, aliases, q.Having)
		for _, key := range q.OrderBy {
			if _, bare := key.Expr.(*sqlparser.ColName); bare {
				r.qualify(scope, names, key)
			} else {
				r.spellOutAliases(q, scope, &key.Expr)
				r.qualify(scope, nil, key)
			}
		}
		known(names)
	}
}

// settleByStars gives its table to each ambiguous name in HAVING, outside of aggregates, that only one star has.
func (r *columnResolver) settleByStars(query *sqlparser.Select, from fromColumns) {
	settle := func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.Subquery, *sqlparser.GroupConcatExpr:
			return false
		case *sqlparser.FuncExpr:
			return !syntax.IsAggregateCall(n)
		case *sqlparser.ColName:
			if columns := starColumnsCalled(query, from, n); len(columns) == 1 && resultCalled(query, n) == nil &&
				len(called(from.shown, columns[0].name)) > 1 {
				change(r, &n.Qualifier, columns[0].table)
			}
		}
		return true
	}
	syntax.WalkSyntax(query.Having, settle)
	for _, key := range query.OrderBy {
		if call, ok := key.Expr.(*sqlparser.FuncExpr); ok && call.Name.EqualString(havingFunction) {
			syntax.WalkSyntax(call, settle)
		}
	}
}

// starColumnsCalled returns the results of a query's stars that a bare name stands for.
func starColumnsCalled(query *sqlparser.Select, from fromColumns, name sqlparser.Expr) (columns []fromColumn) {
	for _, result := range query.SelectExprs {
		if star, ok := result.(*sqlparser.StarExpr); ok && BareName(name) != nil {
			columns = append(columns, called(from.ofStar(star.TableName), BareName(name).Name.String())...)
		}
	}
	return columns
}

func (r *columnResolver) spellOutAliases(query *sqlparser.Select, scope *nameScope, key *sqlparser.Expr) {
	spelt := r.copy(*key)
	if r.err != nil {
		return
	}
	var own []sqlparser.SQLNode
	syntax.WalkSyntax(spelt, func(node sqlparser.SQLNode) bool {
		if result := aliasCalled(
			query,
			node,
		); result != nil &&
			len(called(scope.from.shown, result.As.String())) == 0 &&
			(hasCapital(result.As) || len(scope.find(result.As.String())) > 0) {
			own = append(own, node)
		}
		_, nested := node.(*sqlparser.Subquery)
		return !nested
	})
	_ = syntax.RewriteSyntax(&spelt, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) { // which cannot fail
		if BareName(node) != nil && slices.Contains(own, node) {
			return r.copy(aliasCalled(query, node).Expr), nil
		}
		return node, nil
	})
	if len(own) > 0 {
		change(r, key, spelt)
	}
}

// results spells out a `*` over shared columns.
func (r *columnResolver) results(query *sqlparser.Select, from fromColumns) (names, aliases []string) {
	var spelt sqlparser.SelectExprs
	for _, result := range query.SelectExprs {
		switch e := result.(type) {
		case *sqlparser.AliasedExpr:
			if names = append(names, nameOfResult(e)); !e.As.IsEmpty() {
				aliases = append(aliases, e.As.String())
			}
		case *sqlparser.StarExpr:
			columns := from.ofStar(e.TableName)
			if len(names)+len(columns) > syntax.MaxColumns {
				r.err, columns = cmp.Or(
					r.err,
					syntax.TooMany(mysql.ERTooManyFields, "columns in a result", syntax.MaxColumns),
				), nil
			}
			if r.stars != nil {
				r.stars[e] = columns
			}
			for _, column := range columns {
				names = append(names, column.name)
			}
			if from.shares && e.TableName.IsEmpty() {
				for _, column := range columns {
					spelt = append(spelt, &sqlparser.AliasedExpr{Expr: column.reference()})
				}
				continue
			}
		}
		spelt = append(spelt, result)
	}
	change(r, &query.SelectExprs, spelt)
	return names, aliases
}

func (f fromColumns) ofStar(table sqlparser.TableName) []fromColumn {
	if table.IsEmpty() {
		return f.shown
	}
	return slices.DeleteFunc(slices.Clone(f.all), func(c fromColumn) bool {
		return !reflog.SameName(c.table.Name.String(), table.Name.String())
	})
}

func nameOfResult(e *sqlparser.AliasedExpr) string {
	column, isColumn := syntax.WithoutParentheses(e.Expr).(*sqlparser.ColName)
	text, isLiteral := e.Expr.(*sqlparser.SQLVal)
	switch {
	case !e.As.IsEmpty():
		return e.As.String()
	case isLiteral && strings.ReplaceAll(string(text.Val), "'", "''") == e.InputExpression:
		return string(text.Val)
	case isColumn:
		return column.Name.String()
	case e.InputExpression != "":
		return e.InputExpression
	}
	return sqlparser.String(e.Expr)
}

// qualify gives its table to each bare name of a shared column in some clauses, except to the names that it spares.
func (r *columnResolver) qualify(scope *nameScope, spared []string, clauses ...sqlparser.SQLNode) {
	for _, clause := range clauses {
		syntax.WalkSyntax(clause, func(node sqlparser.SQLNode) bool {
			switch n := node.(type) {
			case *sqlparser.Subquery:
				r.Query(n.Select, scope)
				return false
			case *sqlparser.FuncExpr:
				if spared != nil && syntax.IsAggregateCall(n) {
					r.qualify(scope, nil, n)
					return false
				}
			case *sqlparser.ColName:
				if BareName(n) == nil || n.StoredProcVal != nil || slices.ContainsFunc(spared, n.Name.EqualString) {
					break
				}
				if r.meant != nil {
					r.meant.noteColumn(n, scope)
				} else if columns := scope.find(n.Name.String()); len(columns) > 1 {
					r.err = cmp.Or(r.err, ambiguous(columns))
				} else if len(columns) == 1 && columns[0].shared {
					change(r, &n.Qualifier, columns[0].table)
				}
			}
			return true
		})
	}
}

// find returns the columns of that name in the nearest query that has any.
func (s *nameScope) find(name string) (columns []fromColumn) {
	for ; s != nil && len(columns) == 0; s = s.outer {
		columns = called(s.from.shown, name)
	}
	return columns
}

func (s *nameScope) with(name string) (columns []string, found bool) {
	for ; s != nil && !found; s = s.outer {
		columns, found = s.withs[strings.ToLower(name)]
	}
	return columns, found
}

func (f fromColumns) and(other fromColumns) fromColumns {
	return fromColumns{slices.Concat(f.shown, other.shown), slices.Concat(f.all, other.all), f.shares || other.shares}
}

func (r *columnResolver) tables(tables sqlparser.TableExprs, scope *nameScope) (from fromColumns) {
	for _, table := range tables {
		from = from.and(r.table(table, scope, from))
	}
	return from
}

// table takes the columns before it, to which a lateral table may refer.
func (r *columnResolver) table(table sqlparser.TableExpr, scope *nameScope, before fromColumns) (from fromColumns) {
	var name, written sqlparser.TableName
	var names []string
	lateral := &nameScope{outer: scope, from: before}
	switch t := table.(type) {
	case *sqlparser.ParenTableExpr:
		return r.tables(t.Exprs, scope)
	case *sqlparser.JoinTableExpr:
		left := r.table(t.LeftExpr, scope, before)
		return r.join(t, left, r.table(t.RightExpr, scope, left), scope)
	case *sqlparser.JSONTableExpr:
		r.qualify(lateral, nil, sqlparser.Exprs{t.Data})
		name.Name, names = t.Alias, namesOfJSONTable(t.Spec)
	case *sqlparser.TableFuncExpr:
		name.Name, names = cmp.Or(t.Alias, sqlparser.NewTableIdent(t.Name)), r.stored(t)
	case *sqlparser.AliasedTableExpr:
		switch source := t.Expr.(type) {
		case sqlparser.TableName:
			var isWith bool
			if names, isWith = scope.with(source.Name.String()); !isWith {
				names = r.stored(t)
			}
			name = source
		case *sqlparser.Subquery:
			if t.Lateral {
				scope = lateral
			}
			names = renamed(r.Query(source.Select, scope), source.Columns)
		case *sqlparser.ValuesStatement:
			for i := range source.Rows[0] {
				names = append(names, fmt.Sprintf("column_%d", i))
			}
			names = renamed(names, source.Columns)
		}
		if isNamesake(t) {
			written = name
		}
		if !t.As.IsEmpty() {
			name = sqlparser.TableName{Name: t.As}
		}
	}
	for _, column := range names {
		from.all = append(from.all, fromColumn{table: name, written: cmp.Or(written, name), name: column})
	}
	from.shown = from.all
	return from
}

func (r *columnResolver) stored(table sqlparser.TableExpr) (names []string) {
	if r.err == nil {
		names, r.err = r.namesOf(table)
	}
	return names
}

func namesOfJSONTable(spec *sqlparser.JSONTableSpec) (names []string) {
	for _, column := range spec.Columns {
		if column.Spec != nil {
			names = append(names, namesOfJSONTable(column.Spec)...)
		} else {
			names = append(names, column.Name.String())
		}
	}
	return names
}

// join shows the shared columns first, as the side has them that is never optional.
func (r *columnResolver) join(join *sqlparser.JoinTableExpr, left, right fromColumns, scope *nameScope) fromColumns {
	both := left.and(right)
	if !sharesColumns(join) || strings.Contains(join.Join, "full") { // which the engine refuses
		r.qualify(&nameScope{outer: scope, from: both}, nil, sqlparser.Exprs{join.Condition.On})
		return both
	}
	kind, natural := strings.CutPrefix(join.Join, "natural ")
	if kind == sqlparser.RightJoinStr {
		left, right = right, left
	}
	names := renamed(nil, join.Condition.Using)
	for _, column := range left.shown {
		if natural && len(called(right.shown, column.name)) > 0 {
			names = append(names, column.name)
		}
	}
	if r.meant != nil {
		r.meant.noteJoin(join, left, right, names)
	}
	var on sqlparser.Expr
	for _, name := range names {
		on = bothConditions(on, &sqlparser.ComparisonExpr{
			Left: r.only(left, name), Operator: sqlparser.EqualStr, Right: r.only(right, name),
		})
	}
	change(r, &join.Join, kind)
	change(r, &join.Condition, sqlparser.JoinCondition{On: cmp.Or[sqlparser.Expr](on, sqlparser.BoolVal(true))})
	var shared, others []fromColumn
	for i, column := range slices.Concat(left.shown, right.shown) {
		if !slices.ContainsFunc(names, func(name string) bool { return reflog.SameName(name, column.name) }) {
			others = append(others, column)
		} else if column.shared = true; i < len(left.shown) {
			shared = append(shared, column)
		}
	}
	return fromColumns{append(shared, others...), both.all, true}
}

func ambiguous(columns []fromColumn) error {
	var tables []string
	for _, column := range columns {
		tables = append(tables, column.table.Name.String())
	}
	return sql.ErrAmbiguousColumnName.New(columns[0].name, tables)
}

func (r *columnResolver) only(side fromColumns, name string) sqlparser.Expr {
	switch columns := called(side.shown, name); len(columns) {
	case 1:
		return columns[0].reference()
	case 0:
		r.err = cmp.Or(r.err, error(sql.ErrUnknownColumn.New(name, "from clause")))
	default:
		r.err = cmp.Or(r.err, ambiguous(columns))
	}
	return &sqlparser.NullVal{}
}
