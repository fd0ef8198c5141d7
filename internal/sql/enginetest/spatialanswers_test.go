package enginetest

import (
	"encoding/json"
	"reflect"
	"regexp"
	"strings"
	"testing"

	suite "github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
)

// expectPlainGeoJSON restates the documents that the suite has in Go arrays, which no other JSON function can read.
func expectPlainGeoJSON(t *testing.T) {
	for _, test := range queries.SpatialQueryTests {
		for _, row := range test.Expected {
			if document, is := row[0].(types.JSONDocument); is && strings.Contains(test.Query, "ST_ASGEOJSON(") {
				text, err := json.Marshal(document.Val)
				require.NoError(t, err)
				row[0] = types.MustJSON(string(text))
			}
		}
	}
}

var searchedByUs = regexp.MustCompile(`point_tbl where st_intersects\(p, point\(0,0\)\) (= true|(and|or) st_)`)

// expectMoreSpatialSearches has three plans use the index where the engine scans. The suite does not export those fields.
func expectMoreSpatialSearches() {
	for i := range suite.SpatialIndexTests {
		for _, test := range reflect.ValueOf(&suite.SpatialIndexTests[i]).Elem().FieldByName("tests").Seq2() {
			if searchedByUs.MatchString(test.FieldByName("q").String()) {
				*(*bool)(test.FieldByName("noIdx").Addr().UnsafePointer()) = false
			}
		}
	}
}
