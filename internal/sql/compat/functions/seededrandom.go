package functions

import (
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's RAND(seed) gives every row the same number, and another one than MySQL's first.
func SeededRandom() hook.Correction {
	return hook.Correction{Name: "seededrandom", Functions: []sql.Function{sql.FunctionN{Name: "rand", Fn: newRandom}}}
}

func newRandom(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	call, err := function.NewRand(ctx, args...)
	if len(args) == 0 || err != nil {
		return call, err
	}
	return &seededRandom{Rand: call.(*function.Rand), repeats: scalar.IsConstant(ctx, args[0])}, nil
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
