package harness

import "path/filepath"

// lowThresholds send the smallest writes and merges down the paths that are meant for large ones. Most tests change a
// few rows, and would never reach those.
var lowThresholds = []Edit{
	{File: "internal/sql/table/merge/rowchanges.go", Old: "const fewDifferences = 16", New: "const fewDifferences = 0"},
	{File: "internal/sql/table/write/sketching.go", Old: "worthSketching = 2 * literals.PartSize", New: "worthSketching = 1"},
	{File: "internal/sql/table/settle.go", Old: "const WorthBuildingAhead = 200", New: "const WorthBuildingAhead = 1"},
	{File: "internal/sql/table/settle.go", Old: "turns.HasSpareProcessors()", New: "(turns.HasSpareProcessors() || true)"},
	{File: "internal/sql/table/seal.go", Old: "const fewestSealedRows = 2048", New: "const fewestSealedRows = 1"},
	{File: "internal/dolt/format/tree/splice.go", Old: "nodesWorthAPart = 2, 16", New: "nodesWorthAPart = 2, 1"},
	{File: "internal/model/bundle/open.go", Old: "const openableBytes = 512", New: "const openableBytes = 1"},
}

// WithLowThresholds returns a builder of such programs, in a directory of its own.
func (b Builder) WithLowThresholds() (Builder, error) {
	b.Dir, b.Overlay, b.hasLowThresholds = filepath.Join(b.Dir, "low-thresholds"), Overlay{}, true
	return b, b.Overlay.Apply(b.Root, lowThresholds...)
}
