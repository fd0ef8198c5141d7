package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

func (n *node) erase() {
	ctx := n.rig.Context()
	require.NoError(n.rig, n.EraseRaftLog(ctx, func() error {
		_, err := n.store.Collect(ctx, store.CollectOptions{Floor: n.Floor(), Full: true, Erase: true, Hurry: true})
		return err
	}))
}

func TestErasuresAmongWritesAndPowerLossesLoseNothing(t *testing.T) {
	for _, voters := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, voters, nil)
			leader, _ := r.roles()
			b := leader.create("main", small)
			for round := range 4 {
				leader, _ = r.roles()
				written := make(chan struct{})
				go func() {
					defer close(written)
					leader.edit(b, round*5)
				}()
				for _, n := range r.nodes {
					n.erase()
				}
				<-written
				for _, n := range r.nodes {
					if round == 0 {
						log, err := wal.Read(n.filesystem(), wal.DirIn(n.dir), 0)
						require.NoError(t, err)
						require.Greater(t, log.Entries[0].GetIndex(), uint64(2))
					}
					n.restartFrom(n.copyDisk())
				}
				r.awaitReady(r.nodes...)
				r.agree(b)
			}
		})
	}
}

func TestAVoterCatchesUpFromOthersThatHaveErasedTheirLogs(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 3, nil)
			leader, others := r.roles()
			b := leader.create("main", small)
			away := others[0]
			away.stop()
			leader.edit(b, 10)
			for _, n := range []*node{leader, others[1]} {
				if n.erase(); restarts {
					n.restartFrom(n.copyDisk())
				}
			}
			away.start()
			r.awaitReady(r.nodes...)
			r.agree(b)
		})
	}
}
