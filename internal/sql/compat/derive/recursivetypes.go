package derive

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// recursion gives each column of a recursive WITH the type, the claim and the places of its first query, as MySQL does, and
// stores the later rows in it. The engine widens its type, and keeps whatever the later rows have.
func (p *pass) recursion(cte *plan.RecursiveCte) (r relation, err error) {
	first, err := p.side(cte.Left())
	if err != nil {
		return r, err
	}
	if r.results, err = p.recursiveColumns(cte, first); err != nil {
		return r, err
	}
	p.noteWorking(cte, r.results)
	later, err := p.side(cte.Union().Right())
	if err != nil {
		return r, err
	}
	if len(later.results) != len(r.results) {
		return r, sql.ErrColumnCountMismatch.New()
	}
	schema := cte.Schema(p.ctx).Copy()
	for i, column := range schema {
		column.Type = r.results[i].typ
	}
	r.Node, err = cte.WithSchema(schema).WithChildren(p.ctx, first.Node, storedIn(p.ctx, r.results, later))
	r.changed = true
	return r, err
}

// recursiveColumns leaves integers and texts wide, so that a value which MySQL refuses is kept.
func (p *pass) recursiveColumns(cte *plan.RecursiveCte, first relation) (columns []facts, _ error) {
	claims, err := p.commonClaims(first.results)
	if err != nil {
		return nil, err
	}
	narrow := sideOf(p.ctx, first.Node).columns
	for i, column := range cte.Schema(p.ctx) {
		typ, values := column.Type, first.results[i]
		if staysNarrow(narrow[i]) {
			typ = narrow[i]
		}
		values.claim, values.places.Stored = claims[i], false
		columns = append(columns, p.ofColumn(typ, values))
	}
	return columns, nil
}

// noteWorking goes by names, since the references to a recursion's own table have other ids than its columns.
func (p *pass) noteWorking(cte *plan.RecursiveCte, columns []facts) {
	working := plantree.WorkingColumns(p.ctx, cte)
	note := func(field *expression.GetField) {
		if column, found := working[strings.ToLower(field.String())]; found {
			p.note(field.Id(), columns[column.Position], true)
		}
	}
	transform.InspectWithOpaque(p.ctx, cte.Union().Right(), func(_ *sql.Context, node sql.Node) bool {
		for _, e := range plantree.ExpressionsOf(node) {
			eachOwnReference(p.ctx, e, note)
		}
		return !plantree.IsOfNodeType[*plan.SubqueryAlias](node)
	})
}

// eachOwnReference leaves out those to the tables of a subquery.
func eachOwnReference(ctx *sql.Context, e sql.Expression, visit func(*expression.GetField)) {
	switch e := e.(type) {
	case nil:
	case *expression.GetField:
		visit(e)
	case *plan.Subquery:
		eachReference(ctx, e, func(field *expression.GetField) {
			if e.Correlated().Contains(field.Id()) {
				visit(field)
			}
		})
	default:
		for _, child := range e.Children() {
			eachOwnReference(ctx, child, visit)
		}
	}
}

// storedIn fits the rows of a query to some columns. A decimal may lack some places of its type, as that of an IF does.
func storedIn(ctx *sql.Context, columns []facts, query relation) sql.Node {
	var values []sql.Expression
	isStored := slices.ContainsFunc(plantree.SelectList(query.Node), plantree.IsOfType[*storedAs]) // by an earlier run
	for i, given := range query.Schema(ctx) {
		value, typ := sql.Expression(naming.ColumnAt{Place: i, Column: given}), columns[i].typ
		if columns[i].isPlaced() {
			value = query.results[i].places.Round(value, columns[i].places.Count)
		}
		if kind := comparison.KindOf(typ); (!value.Type(ctx).Equals(typ) || types.IsDecimal(typ) && !isStored) &&
			kind != comparison.OtherKind && kind != comparison.MemberKind {
			value = &storedAs{expression.UnaryExpressionStub{Child: value}, typ}
		}
		values = append(values, value)
	}
	if !slices.ContainsFunc(values, func(e sql.Expression) bool { return !plantree.IsOfType[naming.ColumnAt](e) }) {
		return query.Node
	}
	return plan.NewProject(ctx, values, query.Node)
}

func staysNarrow(typ sql.Type) bool {
	return types.IsTime(typ) || types.IsDecimal(typ) || types.IsBit(typ) || types.IsFloat(typ)
}

// storedAs is a cast that also rounds to the places of its type.
type storedAs struct {
	expression.UnaryExpressionStub
	typ sql.Type
}

func (s *storedAs) String() string { return s.Child.String() }

func (s *storedAs) Type(*sql.Context) sql.Type { return s.typ }

func (s *storedAs) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &storedAs{expression.UnaryExpressionStub{Child: children[0]}, s.typ}, nil
}

func (s *storedAs) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if s.typ.Type() == sqltypes.Float32 || types.IsBit(s.typ) { // for which a cast does not refuse as a column does
		return (&scalar.Fitted{Expression: s.Child, Column: s.typ}).Eval(ctx, row)
	}
	value, err := scalar.CastTo(s.Child, s.typ).Eval(ctx, row)
	if decimal, ok := value.(*apd.Decimal); ok {
		if places, known := coerce.Places(s.typ); known {
			value = coerce.Round(decimal, places, apd.RoundHalfUp)
		}
	}
	return value, err
}
