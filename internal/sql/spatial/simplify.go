package spatial

import (
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

func simplify(a *arguments) any {
	g, tolerance := a.geometry(0), a.number(1)
	if !(tolerance > 0) {
		return a.fail(erWrongArguments, "%s needs a distance above zero")
	}
	a.requirePlane(g.GetSRID())
	if simpler := a.simplified(g, tolerance); simpler != nil {
		return simpler.SetSRID(g.GetSRID())
	}
	return nil
}

// simplified leaves out the parts that shrink to nothing, and returns nil if all do.
func (a *arguments) simplified(g value, tolerance float64) value {
	var parts []value
	switch g := g.(type) {
	case types.Point:
		return g
	case types.LineString:
		vertices, err := geometry.SimplifyLine(a.ctx, g.Points, tolerance)
		if a.check(err); vertices == nil {
			return nil
		}
		return types.LineString{Points: vertices}
	case types.Polygon:
		for i, ring := range g.Lines {
			vertices, err := geometry.SimplifyRing(a.ctx, ring.Points, i > 0, tolerance)
			if a.check(err); vertices != nil {
				parts = append(parts, types.LineString{Points: vertices})
			} else if i == 0 {
				return nil
			}
		}
	default:
		for _, member := range partsOf(g) {
			if simpler := a.simplified(member, tolerance); simpler != nil {
				parts = append(parts, simpler)
			}
		}
	}
	if parts == nil {
		return nil
	}
	simpler, _ := assemble(kindOf(g), parts)
	return simpler
}
