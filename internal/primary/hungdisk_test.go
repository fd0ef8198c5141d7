package primary

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
)

var shipped = chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000}

// hang holds up all writes of some voters, and gives each one to wait for that is not its Raft log's.
func (r *rig) hang(nodes ...*node) (resume func()) {
	resume = r.stall(nodes...)
	for _, n := range nodes {
		n.stallsWrites.Store(true)
		go func() {
			_, _ = disk.WriteDraft(n.opts.FS, n.opts.Dir+"/scratch", nil)
		}()
	}
	return resume
}

func TestALargeWriteEndsWhoeverHasTheDiskThatHangs(t *testing.T) {
	for name, voters := range map[string]struct{ count, hung int }{
		"alone": {1, 1}, "a follower": {3, 1}, "both followers": {3, 2}, "all": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters.count, nil)
				leader, others := r.roles()
				main := leader.create("main", small)
				r.agree(main)
				hung := append(others, leader)[:voters.hung]
				resume := r.hang(hung...)

				for _, most := range []time.Duration{12 * time.Second, time.Second} {
					began := time.Now()
					require.ErrorIs(t, hung[0].set(main, r.graph.Tree(shipped)), repo.ErrUnavailable)
					require.Less(t, time.Since(began), most)
				}
				require.Equal(t, name == "a follower", hung[0].StandsAside())
				require.False(t, leader.StandsAside())
				for _, n := range r.nodes {
					n.shows(main)
				}

				resume()
				time.Sleep(time.Second)
				require.False(t, hung[0].StandsAside())
				require.NoError(t, hung[0].set(main, r.graph.Tree(shipped)))
				r.agree(main)
			})
		})
	}
}

func TestAnIdleLeaderWhoseDiskHangsGivesWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		r.agree(leader.create("main", small))
		time.Sleep(time.Minute)
		r.hang(leader)
		time.Sleep(disk.HangsAfter + time.Second)
		require.True(t, others[0].seat.standing().isLedByOtherThan(leader.name))
		require.True(t, leader.StandsAside())
	})
}

func TestAStageThatOutgrowsMemoryFailsWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		only, _ := r.roles()
		staged := only.writer.newStage()
		defer staged.Close()
		put := func() (err error) {
			for i := 0; i < 1000 && err == nil; i++ {
				c := chunktest.New(bytes.Repeat([]byte(rand.Text()), 2000))
				err = staged.PutPacked(t.Context(), c, chunk.Pack(c.Data))
			}
			return err
		}
		r.hang(only)
		require.ErrorIs(t, put(), disk.ErrHung)
	})
}
