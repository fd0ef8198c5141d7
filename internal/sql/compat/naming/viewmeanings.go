package naming

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// meanings is what the resolver notes for PinNames.
type meanings struct {
	tables  map[*sqlparser.ColName]sqlparser.TableName
	results map[*sqlparser.ColName]aliasUse
	// conditions has the text that a join by names is to end in. equalities has a better one, which serves unless
	// leavesSharedBare is set.
	conditions, equalities map[*sqlparser.JoinTableExpr]string
	leavesSharedBare       bool
	// aliases are those that the subqueries of the present clause may mean.
	aliases []string
}

type aliasUse struct {
	result *sqlparser.AliasedExpr
	// position counts from 1. It is 0 inside an expression, where a number is no position.
	position int
}

func (m *meanings) noteColumn(name *sqlparser.ColName, scope *nameScope) {
	columns := scope.find(name.Name.String())
	defer func() {
		_, isPinned := m.tables[name]
		m.leavesSharedBare = m.leavesSharedBare || !isPinned && len(columns) == 1 && columns[0].shared
	}()
	isOwn := len(called(scope.from.shown, name.Name.String())) > 0
	if len(columns) != 1 || !isOwn && slices.ContainsFunc(m.aliases, name.Name.EqualString) {
		return
	}
	table, hasRival, hasNamesake, isPassed := columns[0].table, false, false, false
	for s := scope; s != nil; s = s.outer {
		isIts := !isPassed && len(called(s.from.shown, name.Name.String())) > 0
		for _, other := range s.from.all {
			if isIts && other.table == table {
				continue
			}
			if hasRival = true; !isPassed && reflog.SameName(other.table.Name.String(), table.Name.String()) {
				if hasNamesake = true; !isIts { // no qualifier reaches past that table
					return
				}
			}
		}
		isPassed = isPassed || isIts
	}
	if !hasNamesake {
		table = sqlparser.TableName{Name: table.Name}
	}
	if hasRival && !table.IsEmpty() {
		m.tables[name] = table
	}
}

// noteJoin is for one by names. Where a side has several tables, another of them may gain such a name, so it is given an ON.
func (m *meanings) noteJoin(join *sqlparser.JoinTableExpr, left, right fromColumns, names []string) {
	hasSeveral := func(side fromColumns) bool {
		return slices.ContainsFunc(side.all, func(c fromColumn) bool { return c.table != side.all[0].table })
	}
	var list, equalities []string
	for _, name := range names {
		list = append(list, QuoteName(name))
		if a, b := called(left.shown, name), called(right.shown, name); len(a) == 1 && len(b) == 1 {
			equalities = append(equalities, quoteColumn(a[0].written, name)+" = "+quoteColumn(b[0].written, name))
		}
	}
	if len(names) == 0 {
		m.conditions[join] = " ON TRUE "
		return
	}
	if len(join.Condition.Using) == 0 {
		m.conditions[join] = " USING (" + strings.Join(list, ", ") + ")"
	}
	if len(equalities) == len(names) && (hasSeveral(left) || hasSeveral(right)) {
		m.equalities[join] = " ON " + strings.Join(equalities, " AND ") + " "
	}
}

// noteLaterClauses is for those that may name a result.
func (r *columnResolver) noteLaterClauses(query *sqlparser.Select, scope *nameScope, names, aliases []string) {
	defer func(outer []string) { r.meant.aliases = outer }(r.meant.aliases)
	r.meant.aliases = slices.Concat(r.meant.aliases, aliases)
	inKey := func(key sqlparser.Expr) {
		syntax.WalkWhole(key, func(node sqlparser.SQLNode) bool {
			if result := aliasCalled(query, node); result != nil && len(called(scope.from.shown, result.As.String())) == 0 {
				if node == sqlparser.SQLNode(BareName(key)) && !syntax.IsStar(query.SelectExprs) {
					r.meant.results[BareName(node)] = aliasUse{position: 1 + slices.IndexFunc(query.SelectExprs,
						func(e sqlparser.SelectExpr) bool { return e == sqlparser.SelectExpr(result) })}
				} else if isRepeatable(sqlparser.SelectExprs{result}) {
					r.meant.results[BareName(node)] = aliasUse{result: result}
				}
			}
			_, nested := node.(*sqlparser.Subquery)
			return !nested
		})
		r.qualify(scope, nil, sqlparser.Exprs{key})
	}
	for _, key := range query.GroupBy {
		inKey(key)
	}
	syntax.WalkSyntax(query.Having, func(node sqlparser.SQLNode) bool { // whose other names go by results and groups
		_, nested := node.(*sqlparser.Subquery)
		if !nested && !isAggregateSyntax(node) {
			return true
		}
		r.qualify(scope, nil, sqlparser.Exprs{node.(sqlparser.Expr)})
		return false
	})
	for _, key := range query.OrderBy {
		if name := BareName(syntax.WithoutParentheses(key.Expr)); name == nil || !slices.ContainsFunc(names, name.Name.EqualString) {
			inKey(key.Expr)
		}
	}
}
