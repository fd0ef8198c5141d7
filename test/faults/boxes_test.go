package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// roadName is too regular to survive compression, so only boxes have it on a disk as it is.
var roadName = strings.Repeat("Ferngate", 200)

func hasBoxesOnDisk(n *localcluster.Node) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID()))
	for _, file := range files {
		if target, _ := os.Readlink(file); strings.HasPrefix(filepath.Base(target), "anonymous-") {
			if data, _ := os.ReadFile(file); bytes.Contains(data, []byte(roadName)) {
				return true
			}
		}
	}
	return false
}

func TestBoxesLeaveTheDisk(t *testing.T) {
	const roads = 3000
	for name, occasion := range map[string]func(*rig, *localcluster.Node){
		"in a full collection": func(r *rig, n *localcluster.Node) {
			_, err := n.Client.Collect(r.ctx, httpapi.CollectRequest{Full: true})
			require.NoError(r.t, err)
		},
		"when it fills": func(r *rig, n *localcluster.Node) {
			free, total, err := disk.System.Space(n.Data)
			require.NoError(r.t, err)
			require.NoError(r.t, os.WriteFile(filepath.Join(n.Data, "ballast"), make([]byte, free-total/5), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(config.Overrides{"cache_size": "2MiB"}, voters("p1"), replica("r1", "p1")))
			n := r.Node("r1")
			r.shrinkDisk(n, 60)
			a, values := r.atlas(r.Node("p1")), make([]string, roads)
			for id := range values {
				values[id] = fmt.Sprintf("(%d, '%s', LineString(Point(%d, 1), Point(%d, 2)))", id, roadName, id, id+1)
			}
			a.exec("CREATE TABLE roads (id INT PRIMARY KEY, name VARCHAR(2000), g GEOMETRY NOT NULL SRID 0, SPATIAL KEY (g))")
			r.awaitRecovered(a.exec("INSERT INTO roads VALUES "+strings.Join(values, ",")), n)
			db := r.sql(n, "atlas")
			search := func() {
				var found int
				require.NoError(t, db.QueryRowContext(r.ctx,
					"SELECT COUNT(name) FROM roads WHERE MBRIntersects(g, ST_GeomFromText('LINESTRING(0 0,9999 9)'))").Scan(&found))
				require.Equal(t, roads, found)
			}
			r.await("the file has boxes", func(context.Context) error {
				search()
				return unless(hasBoxesOnDisk(n), "it has none")
			})
			occasion(r, n)
			r.await("the file is empty", func(context.Context) error { return unless(!hasBoxesOnDisk(n), "it has boxes") })
			search()
		})
	}
}
