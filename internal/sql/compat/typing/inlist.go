package typing

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// An IN list must agree with = and with an index. The engine's hash of one ignores the collation of its left side,
// converts all items to the type of the first, and takes a NULL in a row for a value. So it is never used.
func InList() hook.Correction {
	return hook.Correction{
		Name: "inlist", Expression: ExactIn,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"applyHashIn": func(analyzer.RuleFunc) analyzer.RuleFunc { return hook.OverPlan(hashLists) },
		},
	}
}

// hashLists spares a plan that runs many times from hashing the lists of its conditions in each run.
func hashLists(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	hash := func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if in, ok := e.(*expression.InTuple); ok && plantree.IsOfType[*expression.GetField](in.Left()) {
			list, _ := in.Right().(expression.Tuple)
			if found, err := hashList(ctx, in.Left(), list); found != nil || err != nil {
				return found, transform.NewTree, err
			}
		}
		return e, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if plantree.ConditionsOf(ctx, node) == nil {
			return node, transform.SameTree, nil
		}
		return transform.OneNodeExpressions(ctx, node, hash)
	})
}

func ExactIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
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
	case scalar.IsLenient(typ) || plantree.IsOfType[expression.Tuple](left):
		return anyOf(Equalities(left, list)...), transform.NewTree, nil
	case hashed:
		return expression.NewInTuple(left, list), transform.NewTree, nil
	default:
		return e, transform.SameTree, nil
	}
}

// hashedList is an IN whose items are literals, or rows of them, that are all compared in the same way.
type hashedList struct {
	text    string
	written expression.Tuple
	// given has the key of each column of each item, and nil for a NULL.
	given [][]sql.Expression
	// sought has the key of each column, and keyers turn their values into bytes.
	sought []sql.Expression
	keyers []*scalar.Keyer
	// items has the bytes of each item's columns, of which a NULL has none. Those without a NULL are also in whole.
	items, withNull [][]string
	whole           map[string]bool
}

// ListOf gives the two sides of an IN about to run, as they are compared. For anything else it gives nil, as it does
// for a hashed list with a NULL, which has no key.
func ListOf(e sql.Expression) (sought sql.Expression, items []sql.Expression) {
	switch e := e.(type) {
	case *expression.InTuple:
		if list, ok := e.Right().(expression.Tuple); ok {
			return e.Left(), list
		}
	case *hashedList:
		if len(e.sought) == 1 && len(e.withNull) == 0 {
			return e.sought[0], slices.Concat(e.given...)
		}
	}
	return nil, nil
}

// fewItems are compared one by one, unless one hashed list takes them all.
const fewItems = 8

// hashList makes one hashed list for each way in which items are compared, and leaves the other items in a plain one.
// It returns nil if it can hash none.
func hashList(ctx *sql.Context, left sql.Expression, list expression.Tuple) (sql.Expression, error) {
	columns := ColumnsOfRow(left)
	var groups []*hashedList
	var plain expression.Tuple
	for _, item := range list {
		sought, given, ok := keysOfRow(ctx, columns, ColumnsOfRow(item))
		if !ok {
			plain = append(plain, item)
			continue
		}
		i := slices.IndexFunc(groups, func(h *hashedList) bool { return h.takes(ctx, sought) })
		if i < 0 {
			i, groups = len(groups), append(groups, newHashedList(len(columns)))
		}
		groups[i].add(ctx, item, sought, given)
	}
	groups = slices.DeleteFunc(groups, func(h *hashedList) bool {
		if slices.Contains(h.sought, nil) {
			plain = append(plain, h.written...)
		}
		return slices.Contains(h.sought, nil)
	})
	if split := len(groups)+len(plain) > 1; len(groups) == 0 ||
		split && (len(list) <= fewItems || plantree.HasPart(ctx, left, plantree.IsVolatileExpression)) {
		return nil, nil
	}
	var parts []sql.Expression
	for _, h := range groups {
		if err := h.hashItems(ctx); err != nil {
			return nil, err
		}
		h.text, parts = fmt.Sprintf("(%s IN %s)", left, h.written), append(parts, h)
	}
	if len(plain) > 0 {
		rest, _, err := ExactIn(ctx, expression.NewInTuple(left, plain))
		if err != nil {
			return nil, err
		}
		parts = append(parts, rest)
	}
	return anyOf(parts...), nil
}

func newHashedList(columns int) *hashedList {
	return &hashedList{
		sought: make([]sql.Expression, columns),
		keyers: make([]*scalar.Keyer, columns),
		whole:  map[string]bool{},
	}
}

func (h *hashedList) takes(ctx *sql.Context, sought []sql.Expression) bool {
	return slices.EqualFunc(h.sought, sought, func(a, b sql.Expression) bool {
		return a == nil || b == nil || isKeyedAlike(ctx, a, b)
	})
}

func (h *hashedList) add(ctx *sql.Context, item sql.Expression, sought, given []sql.Expression) {
	for i, own := range sought {
		if own != nil && h.sought[i] == nil {
			h.sought[i], h.keyers[i] = own, scalar.KeyerOf(ctx, []sql.Expression{own})
		}
	}
	h.written, h.given = append(h.written, item), append(h.given, given)
}

func (h *hashedList) hashItems(ctx *sql.Context) (err error) {
	for _, given := range h.given {
		keys := make([]string, len(given))
		for i, value := range given {
			if value == nil {
				continue
			}
			if keys[i], err = keyOfValue(ctx, h.keyers[i], value, nil); err != nil {
				return err
			}
		}
		if h.items = append(h.items, keys); slices.Contains(keys, "") {
			h.withNull = append(h.withNull, keys)
		} else {
			h.whole[strings.Join(keys, "")] = true
		}
	}
	return nil
}

// keysOfRow is keysOfItem for each column, and has nil for a NULL.
func keysOfRow(ctx *sql.Context, columns, values []sql.Expression) (sought, given []sql.Expression, ok bool) {
	if len(values) != len(columns) {
		return nil, nil, false
	}
	sought, given = make([]sql.Expression, len(columns)), make([]sql.Expression, len(columns))
	for i, value := range values {
		if hidden, ok := value.(plantree.Tagged); ok {
			value = hidden.Expression
		}
		literal, ok := value.(*expression.Literal)
		if ok && literal.Value() != nil {
			sought[i], given[i], ok = keysOfItem(ctx, columns[i], literal)
		}
		if !ok {
			return nil, nil, false
		}
	}
	return sought, given, true
}

func ColumnsOfRow(e sql.Expression) []sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	return []sql.Expression{e}
}

// keysOfItem is EqualityKeys for two values of one kind, or a text and a number. Between other kinds,
// a constant is converted by other rules.
func keysOfItem(ctx *sql.Context, own sql.Expression, literal *expression.Literal) (_, _ sql.Expression, ok bool) {
	a, b := own.Type(ctx), literal.Type(ctx)
	switch kind, given := KindOf(a), KindOf(b); {
	case types.IsDecimal(a) && types.IsTextOnly(b):
		number := DecimalIn(literal)
		return WithAllDigits(ctx, own), expression.NewLiteral(number, types.InternalDecimalType), number != nil
	case kind == textKind && given == NumberKind, kind == NumberKind && !types.IsBit(a) && types.IsTextOnly(b):
		return Converted{own, types.Float64}, Converted{literal, types.Float64}, true
	case kind == memberKind && types.IsInteger(b):
		return Converted{own, types.Float64}, Converted{literal, types.Float64}, true
	case kind == memberKind && types.IsTextOnly(b) && isComparedByName(ctx, a, literal),
		kind == yearKind && kind == given:
	case scalar.IsBytes(a) && types.IsTextOnly(b):
		return own, expression.NewConvert(literal, expression.ConvertToBinary), true
	case coerce.IsTimespan(a) && a.Equals(b):
		return own, literal, true
	case kind != given || kind != NumberKind && kind != textKind && kind != DateKind:
		return nil, nil, false
	}
	return EqualityKeys(ctx, WithAllDigits(ctx, own), literal)
}

// isComparedByName is false for a text that the engine takes for a member of another name, such as its number.
func isComparedByName(ctx *sql.Context, members sql.Type, text *expression.Literal) bool {
	member, _, err := members.Convert(ctx, text.Value())
	if err != nil {
		return true
	}
	name, _, err := types.ConvertToCollatedString(ctx, member, members)
	written, _ := text.Value().(string)
	return err == nil && strings.EqualFold(name, written)
}

var plainDecimal = regexp.MustCompile(`^[-+]?\d{1,35}(\.\d{0,30})?$`)

// DecimalIn is nil unless the literal is a text that spells a decimal, and nothing else.
func DecimalIn(literal *expression.Literal) *apd.Decimal {
	text, _ := literal.Value().(string)
	if !plainDecimal.MatchString(text) {
		return nil
	}
	number, _, _ := apd.NewFromString(text)
	return number
}

func isKeyedAlike(ctx *sql.Context, a, b sql.Expression) bool {
	x, weighed := a.(*Weights)
	y, _ := b.(*Weights)
	return a.Type(ctx).Equals(b.Type(ctx)) && weighed == (y != nil) && (!weighed || x.of == y.of)
}

// keyOfValue is empty for NULL.
func keyOfValue(ctx *sql.Context, k *scalar.Keyer, e sql.Expression, row sql.Row) (string, error) {
	value, err := e.Eval(ctx, row)
	if value == nil || err != nil {
		return "", err
	}
	key, err := k.Of(ctx, sql.Row{value})
	return string(key), err
}

func (h *hashedList) Resolved() bool { return true }

func (h *hashedList) String() string { return h.text }

func (h *hashedList) Type(*sql.Context) sql.Type { return types.Boolean }

func (h *hashedList) IsNullable(*sql.Context) bool { return true }

func (h *hashedList) Children() []sql.Expression { return h.sought }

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

// EqualityKeys converts two operands so that a keyer gives them the same key exactly if they are equal.
func EqualityKeys(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, ok bool) {
	left, right, _, err := ofOneKind(ctx, left, right)
	switch a, b := left.Type(ctx), right.Type(ctx); {
	case err != nil:
		return nil, nil, false
	case types.IsNumber(a) && types.IsNumber(b):
		if types.IsFloat(a) || types.IsFloat(b) {
			left, right, _ = hashingAlike(ctx, left, right)
		}
	case types.IsTime(a) && types.IsTime(b):
		left, right = Converted{left, types.DatetimeMaxPrecision}, Converted{right, types.DatetimeMaxPrecision}
	case types.IsTextOnly(a) && types.IsTextOnly(b):
		left, right, _ = byWeights(ctx, left, right)
	case !a.Equals(b) && (!types.IsBinaryType(a) || !types.IsBinaryType(b)):
		return nil, nil, false
	}
	return left, right, true
}
