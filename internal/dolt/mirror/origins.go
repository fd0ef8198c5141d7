package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A database that follows another cluster records its origins: that cluster's database, and then all of that one's
// origins, as words of the form CLUSTER/DATABASE. Every node puts them in the roots that it serves, so a mirror can
// see that it would be fed its own past, however many clusters lie between.

// maxOrigins bounds the text of the origins, in bytes.
const maxOrigins = 16 << 10

// ErrOwnData refuses a source that has its data from this cluster.
var ErrOwnData = errors.New("the source is this cluster, or follows it, so a mirror of it would bring back " +
	"what was deleted here; to change direction, stop the other cluster's mirror first, " +
	"with `relaychain mirror --stop`")

func originOf(cluster, database string) string {
	return url.PathEscape(cluster) + "/" + url.PathEscape(database)
}

// originsBehind returns what the database records while it is copied from a source, or ErrOwnData.
// A single copy of another database of this cluster is harmless, since it ends.
func (c *copier) originsBehind(source ingest.Stamp) (string, error) {
	if source.Cluster == "" {
		return "", nil
	}
	origins := strings.TrimSpace(originOf(source.Cluster, source.Database) + " " + source.Origins)
	for origin := range strings.FieldsSeq(origins) {
		if origin == originOf(c.cluster, c.database) ||
			c.lasting && strings.HasPrefix(origin, originOf(c.cluster, "")) {
			return "", ErrOwnData
		}
	}
	if len(origins) > maxOrigins {
		return "", fmt.Errorf("the names of the clusters that the source follows take over %d bytes", maxOrigins)
	}
	if !c.lasting {
		return "", nil
	}
	return origins, nil
}

// wasCopiedFrom reports whether the database was last copied from the one whose stamp is given. A cursor does not tell, since
// all databases of a cluster have one log.
func (c *copier) wasCopiedFrom(ctx context.Context, view repo.View, source ingest.Stamp) (bool, error) {
	recorded, err := property.Origins.Read(ctx, view, c.database)
	nearest, _, _ := strings.Cut(recorded.Text, " ")
	return nearest == originOf(source.Cluster, source.Database), err
}

// forgetOrigins makes a database the cluster's own again, and reports whether it had origins.
func forgetOrigins(ctx context.Context, node repo.Node, database string) (bool, error) {
	view, err := node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return false, err
	}
	defer view.Release()
	origins, err := property.Origins.Read(ctx, view, database)
	if err != nil || !origins.State.Exists() {
		return false, err
	}
	unset := reflog.Update{Name: string(property.Origins), Expect: origins.State}
	p := &reflog.Proposal{Database: database, Updates: []reflog.Update{unset}}
	rand.Read(p.Request[:])
	_, err = node.Submit(ctx, p, nil)
	return true, err
}
