package operations_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

// Without GDAL, internal/sql/server/testdata/layers.txt still replays its statements.
func TestGDALLoadsAndReloadsALayer(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ogr2ogr"); err != nil {
		t.Skip("needs GDAL")
	}
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"require_tls": "false"}
	primary := localtest.Up(t, topology).Node("primary-1")
	execAll(t, connect(t, primary.DSN("")), "CREATE DATABASE atlas", "CALL atlas.dolt_branch('import')")
	govern(t, primary, "user add gis")
	govern(t, primary, "user grant gis atlas/import --role read-write")
	host, port, err := net.SplitHostPort(primary.SQL)
	require.NoError(t, err)
	layers := fmt.Sprintf("MYSQL:atlas/import,host=%s,port=%s,user=gis,password=%s", host, port, userPassword)

	gdal := func(program string, args ...string) string {
		output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	load := func(name string) {
		file := filepath.Join(t.TempDir(), "roads.geojson")
		require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `{"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": 1, "properties": {"name": "Fern"}, "geometry": {"type": "Point", "coordinates": [2, 48]}},
			{"type": "Feature", "id": 7, "properties": {"name": %q}, "geometry": {"type": "Point", "coordinates": [9, 52]}}]}`,
			name), 0o600))
		gdal("ogr2ogr", "-append", layers, file, "-a_srs", "EPSG:4258", "-preserve_fid")
	}
	root := connect(t, primary.DSN("atlas"))
	load("Mill Lane")
	execAll(t, root, "CALL dolt_merge('import', '--squash')", "DELETE FROM `atlas/import`.roads")
	load("Mill Road")
	assert.Equal(t, "modified 7",
		valueOf(t, root, "SELECT GROUP_CONCAT(diff_type, ' ', to_OGR_FID) FROM dolt_diff('main', 'import', 'roads')"))
	assert.Contains(t, gdal("ogrinfo", "-ro", "-so", layers, "roads"), "Extent: (2.000000, 48.000000) - (9.000000, 52.000000)")
	inBox := gdal("ogrinfo", "-ro", layers, "roads", "-spat", "8", "51", "10", "53")
	assert.Contains(t, inBox, "POINT (9 52)")
	assert.NotContains(t, inBox, "Fern")
}
