package spatial

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Hint returns a condition that always holds. It tells the table of the searched column that the conditions beside it
// hold only in an area.
func (s *Search) Hint(area geometry.Area) sql.Expression { return &hint{s.probes[0].column, area} }

type hint struct {
	column sql.Expression
	area   geometry.Area
}

func (h *hint) Resolved() bool                          { return true }
func (h *hint) String() string                          { return fmt.Sprintf("%s may be in %s", h.column, h.area) }
func (h *hint) Type(*sql.Context) sql.Type              { return types.Boolean }
func (h *hint) IsNullable(*sql.Context) bool            { return false }
func (h *hint) Children() []sql.Expression              { return []sql.Expression{h.column} }
func (h *hint) Eval(*sql.Context, sql.Row) (any, error) { return true, nil }

func (h *hint) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &hint{children[0], h.area}, nil
}

// FixedArea is where a column's shapes lie if the conditions hold, as far as their constants and hints tell.
func FixedArea(ctx *sql.Context, isColumn func(*expression.GetField) bool, conditions ...sql.Expression) geometry.Area {
	if search := (Target{isColumn, isConstant}).SearchFor(ctx, conditions...); search != nil {
		if area := search.Area(ctx, nil); area.Boxes != nil {
			return area
		}
	}
	for _, condition := range conditions {
		if h, ok := condition.(*hint); ok {
			if column, ok := h.column.(*expression.GetField); ok && isColumn(column) {
				return h.area
			}
		}
	}
	return everywhere
}
