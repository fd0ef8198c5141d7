package faults

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAFirstCopyGoesOnAfterAKill(t *testing.T) {
	for _, role := range []string{"replica", "voter"} {
		t.Run(role, func(t *testing.T) {
			r := open(t, shape(config.Overrides{}, voters(threeVoters...), replica("leaf", threeVoters[0])))
			leader, others := r.roles()
			n, sources := r.Node("leaf"), []string{threeVoters[0]}
			if role == "voter" {
				n, sources = others[0], []string{leader.Name, others[1].Name}
			}
			rows := places{"big", 1, 100_000}
			loaded := r.atlas(leader).load(rows)
			r.awaitSound(loaded, r.Nodes()...)
			received := func() (bytes int64) {
				for _, source := range sources {
					bytes += r.link(n.Name, source).Bytes(faultnet.Down)
				}
				return bytes
			}
			restart := func(bytesPerSecond int64) (before int64) {
				for _, source := range sources {
					r.link(n.Name, source).SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: bytesPerSecond})
				}
				before = received()
				require.NoError(t, n.Start())
				return before
			}
			finish := func() int64 {
				before := restart(0)
				r.awaitStatus(n, "is whole", func(s status.Node) bool { return s.Whole >= reflog.Position(loaded) })
				return received() - before
			}

			require.NoError(t, n.Wipe())
			all := finish()
			require.NoError(t, n.Wipe())
			before := restart(all / 5)
			r.await("most has come", func(context.Context) error {
				return unless(received()-before > all*4/5, "not yet")
			})
			n.Kill()
			rest := finish()
			t.Logf("a whole copy took %d bytes, and the rest after 80%% took %d", all, rest)
			require.Less(t, rest, all/2)
			require.NoError(t, rows.scan(r.ctx, r.sql(n, "")))
			require.NoError(t, r.verify(n))
		})
	}
}
