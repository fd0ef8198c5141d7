package compat

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// An IN list must agree with = and with an index. The engine's hash of one ignores the collation of its left side,
// converts all items to the type of the first, and takes a NULL in a row for a value. So it is never used.
func init() {
	register(Correction{
		Name: "inlist", Order: orderOfInLists, Expression: exactIn,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"applyHashIn": func(analyzer.RuleFunc) analyzer.RuleFunc { return OverPlan(hashLists) },
		},
	})
}

// hashLists spares a plan that runs many times from hashing the lists of its conditions in each run.
func hashLists(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	hash := func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if in, ok := e.(*expression.InTuple); ok && isOfType[*expression.GetField](in.Left()) {
			list, _ := in.Right().(expression.Tuple)
			if found, err := hashList(ctx, in.Left(), list); found != nil || err != nil {
				return found, transform.NewTree, err
			}
		}
		return e, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if conditionsOf(ctx, node) == nil {
			return node, transform.SameTree, nil
		}
		return transform.OneNodeExpressions(ctx, node, hash)
	})
}

func exactIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	_, hashed := e.(*expression.HashInTuple) // which a simple write gets all the same
	if _, plain := e.(*expression.InTuple); !plain && !hashed {
		return e, transform.SameTree, nil
	}
	left := e.(expression.Comparer).Left()
	list, _ := e.(expression.Comparer).Right().(expression.Tuple)
	if len(list) == 0 {
		return e, transform.SameTree, nil
	}
	if found, err := hashList(ctx, left, list); found != nil || err != nil {
		return found, transform.NewTree, err
	}
	switch typ := left.Type(ctx); {
	case IsLenient(typ) || isOfType[expression.Tuple](left):
		return anyOf(equalities(left, list)...), transform.NewTree, nil
	case hashed:
		return expression.NewInTuple(left, list), transform.NewTree, nil
	default:
		return e, transform.SameTree, nil
	}
}

// hashedList is an IN whose items are literals, or rows of them, that are all compared in the same way.
type hashedList struct {
	text string
	// sought has the key of each column, and keyers turn their values into bytes.
	sought []sql.Expression
	keyers []*keyer
	// items has the bytes of each item's columns, of which a NULL has none. Those without a NULL are also in whole.
	items, withNull [][]string
	whole           map[string]bool
}

// hashList returns nil for any other list.
func hashList(ctx *sql.Context, left sql.Expression, list expression.Tuple) (sql.Expression, error) {
	columns := columnsOfRow(left)
	h := &hashedList{sought: make([]sql.Expression, len(columns)), keyers: make([]*keyer, len(columns))}
	h.whole = make(map[string]bool, len(list))
	for _, item := range list {
		values := columnsOfRow(item)
		if len(values) != len(columns) {
			return nil, nil
		}
		keys := make([]string, len(columns))
		for i, value := range values {
			if hidden, ok := value.(tagged); ok {
				value = hidden.Expression
			}
			literal, ok := value.(*expression.Literal)
			if !ok {
				return nil, nil
			} else if literal.Value() == nil {
				continue
			}
			own, given, ok := keysOfItem(ctx, columns[i], literal)
			if !ok || h.sought[i] != nil && !isKeyedAlike(ctx, h.sought[i], own) {
				return nil, nil
			} else if h.sought[i] == nil {
				h.sought[i], h.keyers[i] = own, keyerOf(ctx, []sql.Expression{own})
			}
			var err error
			if keys[i], err = keyOfValue(ctx, h.keyers[i], given, nil); err != nil {
				return nil, err
			}
		}
		if h.items = append(h.items, keys); slices.Contains(keys, "") {
			h.withNull = append(h.withNull, keys)
		} else {
			h.whole[strings.Join(keys, "")] = true
		}
	}
	if slices.Contains(h.sought, nil) {
		return nil, nil
	}
	h.text = fmt.Sprintf("(%s IN %s)", left, list)
	return h, nil
}

func columnsOfRow(e sql.Expression) []sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	return []sql.Expression{e}
}

// keysOfItem is equalityKeys for two values of one kind, or a text and a number. Between other kinds,
// a constant is converted by other rules.
func keysOfItem(ctx *sql.Context, own, literal sql.Expression) (_, _ sql.Expression, ok bool) {
	if kind := kindOf(own.Type(ctx)); kind == textKind && kindOf(literal.Type(ctx)) == numberKind {
		return converted{own, types.Float64}, converted{literal, types.Float64}, true
	} else if kind != kindOf(literal.Type(ctx)) || kind != numberKind && kind != textKind && kind != dateKind {
		return nil, nil, false
	}
	return equalityKeys(ctx, withAllDigits(ctx, own), literal)
}

func isKeyedAlike(ctx *sql.Context, a, b sql.Expression) bool {
	x, weighed := a.(*weights)
	y, _ := b.(*weights)
	return a.Type(ctx).Equals(b.Type(ctx)) && weighed == (y != nil) && (!weighed || x.of == y.of)
}

// keyOfValue is empty for NULL.
func keyOfValue(ctx *sql.Context, k *keyer, e sql.Expression, row sql.Row) (string, error) {
	value, err := e.Eval(ctx, row)
	if value == nil || err != nil {
		return "", err
	}
	key, err := k.of(ctx, sql.Row{value})
	return string(key), err
}

func (h *hashedList) Resolved() bool               { return true }
func (h *hashedList) String() string               { return h.text }
func (h *hashedList) Type(*sql.Context) sql.Type   { return types.Boolean }
func (h *hashedList) IsNullable(*sql.Context) bool { return true }
func (h *hashedList) Children() []sql.Expression   { return h.sought }

func (h *hashedList) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *h
	changed.sought = children
	return &changed, nil
}

func (h *hashedList) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	keys := make([]string, len(h.sought))
	for i, sought := range h.sought {
		if keys[i], err = keyOfValue(ctx, h.keyers[i], sought, row); err != nil {
			return nil, err
		}
	}
	doubtful := h.withNull
	if slices.Contains(keys, "") {
		doubtful = h.items
	} else if h.whole[strings.Join(keys, "")] {
		return true, nil
	}
	mayEqual := func(a, b string) bool { return a == b || a == "" || b == "" }
	if slices.ContainsFunc(doubtful, func(item []string) bool { return slices.EqualFunc(item, keys, mayEqual) }) {
		return nil, nil
	}
	return false, nil
}
