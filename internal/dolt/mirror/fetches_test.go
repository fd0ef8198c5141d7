package mirror

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestADeleteIsWatchedUntilEveryNodeHasHadItForAWhile(t *testing.T) {
	node, topic := repotest.New(serial.Format{}), reflog.Ref{Database: "atlas", Name: "refs/heads/topic"}
	remotetest.Set(t, node, topic.Database, func(stage chunk.ReadWriter) map[string]chunk.Addr {
		head := dolttest.Commit(t, stage, "work")
		return map[string]chunk.Addr{"refs/heads/main": head, topic.Name: head}
	})
	remotetest.Point(t, node, topic.Database, topic.Name, chunk.Addr{})
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	deleted := view.Head().Position
	at := func(position reflog.Position) []status.Member {
		return []status.Member{{Node: status.Node{Position: position}}}
	}

	for name, c := range map[string]struct {
		cluster status.Cluster
		err     error
		quiet   time.Duration
		want    reflog.Position
	}{
		"a recent one":          {cluster: status.Cluster{Nodes: at(deleted)}, quiet: longestPull - time.Second, want: deleted},
		"an old one":            {cluster: status.Cluster{Nodes: at(deleted)}, quiet: 2 * longestPull},
		"a node lacks it":       {cluster: status.Cluster{Nodes: at(deleted - 1)}, quiet: time.Hour, want: deleted},
		"a node lingers":        {cluster: status.Cluster{Lingering: []string{"replica-1"}}, quiet: time.Hour, want: deleted},
		"the nodes are unknown": {err: errors.New("no leader"), quiet: time.Hour, want: deleted},
	} {
		t.Run(name, func(t *testing.T) {
			for _, readBefore := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					f := fetches{cluster: func(context.Context) (status.Cluster, error) { return c.cluster, c.err }}
					if readBefore {
						_, err := f.deletedAt(view, topic)
						require.NoError(t, err)
					}
					for began := time.Now(); time.Since(began) <= c.quiet; time.Sleep(time.Second) {
						f.noteRound(t.Context(), time.Now(), deleted)
					}
					watched, err := f.deletedAt(view, topic)
					require.NoError(t, err)
					require.Equal(t, c.want, watched)
				})
			}
		})
	}
}
