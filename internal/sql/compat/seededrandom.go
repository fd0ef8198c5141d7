package compat

import (
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine's RAND(seed) gives every row the same number, and another one than MySQL's first.
func init() {
	register(Correction{
		Name: "seededrandom", Node: drawBeforeSorting,
		Functions: []sql.Function{sql.FunctionN{Name: "rand", Fn: newRandom}},
	})
}

func newRandom(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	call, err := function.NewRand(ctx, args...)
	if len(args) == 0 || err != nil {
		return call, err
	}
	return &seededRandom{Rand: call.(*function.Rand), repeats: isConstant(ctx, args[0])}, nil
}

// drawBeforeSorting gives each row its number once and in order. A sort would draw again for each comparison.
func drawBeforeSorting(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	draws := func(e sql.Expression) bool { return hasPart(ctx, e, isOfType[*seededRandom]) }
	_, sortsAll := node.(*plan.Sort)
	_, sortsFirst := node.(*plan.TopN)
	if !sortsAll && !sortsFirst || !slices.ContainsFunc(node.(sql.Expressioner).Expressions(), draws) {
		return node, transform.SameTree, nil
	}
	var columns []sql.Expression
	for i, column := range node.Schema(ctx) {
		columns = append(columns,
			expression.NewGetFieldWithTable(i, 0, column.Type, column.DatabaseSource, column.Source, column.Name, true))
	}
	keys := node.(sql.Expressioner).Expressions()
	drawn := plan.NewProject(ctx, slices.Concat(columns, keys), node.Children()[0])
	references := make([]sql.Expression, len(keys))
	for i, key := range keys {
		references[i] = key
		if draws(key) {
			references[i] = expression.NewGetField(len(columns)+i, key.Type(ctx), key.String(), true)
		}
	}
	sorted, err := node.(sql.Expressioner).WithExpressions(ctx, references...)
	if err == nil {
		sorted, err = sorted.WithChildren(ctx, drawn)
	}
	return plan.NewProject(ctx, columns, sorted), transform.NewTree, err
}

// seededRandom goes through one sequence in a statement if its seed is a constant, and otherwise starts one each time.
type seededRandom struct {
	*function.Rand
	repeats bool

	mu sync.Mutex
	// state is nil until the first number is drawn.
	state *[2]uint64
}

func (r *seededRandom) IsNonDeterministic() bool { return true }

func (r *seededRandom) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	return newRandom(ctx, args...)
}

func (r *seededRandom) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const modulus = 1<<30 - 1
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state == nil || !r.repeats {
		seed, err := r.seed(ctx, row)
		if err != nil {
			return nil, err
		}
		r.state = &[2]uint64{uint64(seed*0x10001+55555555) % modulus, uint64(seed*0x10000001) % modulus}
	}
	r.state[0] = (3*r.state[0] + r.state[1]) % modulus
	r.state[1] = (r.state[0] + r.state[1] + 33) % modulus
	return float64(r.state[0]) / modulus, nil
}

func (r *seededRandom) seed(ctx *sql.Context, row sql.Row) (uint32, error) {
	value, err := r.Child.Eval(ctx, row)
	if value == nil || err != nil {
		return 0, err
	}
	number, err := coerce.NumberOf(ctx, value, r.Child.Type(ctx))
	whole, _ := number.Integer(ctx)
	return uint32(whole), err //nolint:gosec // MySQL keeps the low bits too
}
