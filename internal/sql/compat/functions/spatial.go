package functions

import (
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/spatial"
)

// The engine takes every reference system for a plane, measures distances between vertices only, relates few pairs of
// shapes, and lacks the MBR functions. So all its spatial functions are replaced.
func Spatial() hook.Correction {
	return hook.Correction{Name: "spatial", Functions: spatial.Functions()}
}
