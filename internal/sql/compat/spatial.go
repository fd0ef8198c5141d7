package compat

import "github.com/relaychain/relaychain/internal/sql/spatial"

// The engine takes every reference system for a plane, measures distances between vertices only, relates few pairs of
// shapes, and lacks the MBR functions. So all its spatial functions are replaced.
func init() { register(Correction{Name: "spatial", Functions: spatial.Functions()}) }
