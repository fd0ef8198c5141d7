package spatial

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// relation is a question about two shapes that are not empty.
type relation func(ctx context.Context, a, b *geometry.Shape) (bool, error)

func (r relation) reversed() relation {
	return func(ctx context.Context, a, b *geometry.Shape) (bool, error) { return r(ctx, b, a) }
}

func intersects(_ context.Context, a, b *geometry.Shape) (bool, error) {
	return geometry.Intersects(a, b)
}

func betweenBoxes(holds func(a, b geometry.Box) bool) relation {
	return func(_ context.Context, a, b *geometry.Shape) (bool, error) { return holds(a.Box(), b.Box()), nil }
}

func relations() map[string]function {
	return map[string]function{
		"st_intersects": predicate(intersects),
		"st_disjoint":   negation(intersects),
		"st_within":     predicate(geometry.Within),
		"st_contains":   predicate(relation(geometry.Within).reversed()),
		"st_equals":     equality(geometry.Equals),
		"st_equal":      equality(geometry.Equals), // Dolt's name, which stored views may use
		"st_touches":    predicateFor(geometry.Touches, func(a, b int) bool { return a > 0 || b > 0 }),
		"st_crosses":    predicateFor(geometry.Crosses, func(a, b int) bool { return a < 2 && b > 0 }),
		"st_overlaps":   predicateFor(geometry.Overlaps, func(a, b int) bool { return a == b }),
		"mbrintersects": predicate(betweenBoxes(geometry.Box.Intersects)),
		"mbrdisjoint":   negation(betweenBoxes(geometry.Box.Intersects)),
		"mbrcontains":   predicate(betweenBoxes(geometry.Box.Contains)),
		"mbrwithin":     predicate(betweenBoxes(geometry.Box.Contains).reversed()),
		"mbrcovers":     predicate(betweenBoxes(geometry.Box.Covers)),
		"mbrcoveredby":  predicate(betweenBoxes(geometry.Box.Covers).reversed()),
		"mbrequals":     equality(betweenBoxes(geometry.Box.Equals)),
		"mbroverlaps":   predicate(betweenBoxes(geometry.Box.Overlaps)),
		"mbrtouches":    predicate(betweenBoxes(geometry.Box.Touches)),
	}
}

// predicateFor makes a function that is NULL for an empty shape, and for dimensions where it is not defined.
func predicateFor(holds relation, isDefined func(a, b int) bool) function {
	return function{least: 2, most: 2, result: types.Boolean, needsContact: true, takesShapes: true, evaluate: func(a *arguments) any {
		first, second, ok := a.shapes()
		if !ok || first.IsEmpty() || second.IsEmpty() || !isDefined(first.Dimension(), second.Dimension()) {
			return nil
		}
		result, err := holds(a.ctx, first, second)
		a.check(err)
		return result
	}}
}

func predicate(holds relation) function {
	return predicateFor(holds, func(int, int) bool { return true })
}

func negation(holds relation) function {
	f := predicate(func(ctx context.Context, a, b *geometry.Shape) (bool, error) {
		result, err := holds(ctx, a, b)
		return !result, err
	})
	f.needsContact = false
	return f
}

// equality differs from other predicates in that empty shapes are equal to each other.
func equality(holds relation) function {
	f := predicate(holds)
	unlessEmpty := f.evaluate
	f.evaluate = func(a *arguments) any {
		if result := unlessEmpty(a); result != nil {
			return result
		}
		return a.shape(0).IsEmpty() == a.shape(1).IsEmpty()
	}
	return f
}
