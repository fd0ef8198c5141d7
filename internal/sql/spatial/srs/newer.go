package srs

import (
	_ "embed"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// newer has a line for each system that MySQL knows and the engine lacks: its SRID, name and definition, between tabs.
// newer.py makes it from the EPSG Geodetic Parameter Dataset, which is the property of IOGP.
//
//go:embed newer.tsv
var newer string

// The engine checks columns against its own list, and shows that in information_schema, where map tools look.
func init() {
	for line := range strings.Lines(newer) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		code, _ := strconv.ParseUint(fields[0], 10, 32)
		srid := uint32(code)
		types.SupportedSRIDs[srid] = types.SpatialRef{
			ID: srid, Name: fields[1], Organization: "EPSG", OrgCoordsysId: srid, Definition: fields[2],
		}
	}
}
