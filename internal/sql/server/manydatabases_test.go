package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// listingNode counts the names of databases that its views list, each of which costs the store a seek.
type listingNode struct {
	repo.Node
	listed *atomic.Int64
}

type listingView struct {
	repo.View
	listed *atomic.Int64
}

func (n listingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return listingView{view, n.listed}, err
}

func (v listingView) Databases() ([]string, error) {
	names, err := v.View.Databases()
	v.listed.Add(int64(len(names)))
	return names, err
}

func TestTheColumnsOfOneTableAreFoundWithoutListingAllDatabases(t *testing.T) {
	const others = 50
	node := listingNode{newNode(t), new(atomic.Int64)}
	c := serve(t, Options{Node: node}).withTable()
	for i := range others {
		c.must(fmt.Sprint("CREATE DATABASE region_", i))
	}
	node.listed.Store(0)
	require.Equal(t, "id",
		c.ask("SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 't' AND ordinal_position = 1"))
	knownbug.Open(t, "columns-of-one-table-read-every-database", "it lists them all", func(t require.TestingT) {
		require.Less(t, node.listed.Load(), int64(others), "it lists them all")
	})
}
