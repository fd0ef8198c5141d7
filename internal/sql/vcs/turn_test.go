package vcs

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// Without commands, a voter whose disk is stuck would go on counting as current, and keep the turn.
func TestCommandsGoThroughTheGroupWhileATurnIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, fenced := repotest.New(serial.Format{}), make(chan struct{}, 1)
		node.SetFaults(repotest.Faults{Fence: func() error {
			parallel.Wake(fenced)
			return nil
		}})
		turn, err := New(node, 1<<20, 1<<20, t.TempDir()).holdHere(t.Context(), reflog.Ref{Database: "db", Name: "b"})
		require.NoError(t, err)
		defer turn.release()
		time.Sleep(2 * fenceInterval)
		require.Len(t, fenced, 1)
	})
}

// linkToLeader asks the leader, if it has one.
type linkToLeader struct {
	repo.Sequencer
	leader *Repo
}

func (l *linkToLeader) AskLeader(
	ctx context.Context, q repo.Question, stage repo.Stage, _ ...reflog.Update,
) (repo.Answer, error) {
	if l.leader == nil {
		return repo.Answer{}, repo.ErrNotAsked
	}
	body, release := l.leader.answer(ctx, q, stage)
	if release == nil {
		release = func() {}
	}
	return repo.Answer{Body: body, End: release, Lost: make(chan struct{})}, nil
}

func TestATurnOfTheVotersOwnQueueIsTradedForTheLeaders(t *testing.T) {
	node, ref := repotest.New(serial.Format{}), reflog.Ref{Database: "db", Name: "b"}
	leader, voter := New(node, 1<<20, 1<<20, t.TempDir()), New(node, 1<<20, 1<<20, t.TempDir())
	link := &linkToLeader{Sequencer: voter.sequencer}
	voter.sequencer = link
	tx := voter.Begin(nil)
	tx.rights = access.Holding("root", access.ReadWrite)
	defer tx.Close()
	for _, link.leader = range []*Repo{nil, nil, leader} {
		_, err := tx.holdTurn(t.Context(), ref)
		require.NoError(t, err)
		require.Equal(t, link.leader == nil, voter.queues.active[ref] != nil)
		require.Equal(t, link.leader != nil, leader.queues.active[ref] != nil)
	}
}

type followingVoter struct{ *linkToLeader }

func (followingVoter) Leading() bool { return false }

func TestOneHolderOfEachLaneIsInTheLeadersQueue(t *testing.T) {
	for name, setUp := range map[string]func(leader, voter *Repo) *Tx{
		"another voter": func(_, voter *Repo) *Tx {
			return &Tx{repo: voter, rights: access.Holding("ann", access.ReadWrite)}
		},
		"a follower": func(leader, _ *Repo) *Tx {
			return &Tx{repo: leader, rights: access.Holding("ann", access.ReadWrite), forFollower: "replica"}
		},
		"a reader": func(leader, _ *Repo) *Tx { return &Tx{repo: leader, rights: access.Holding("ann", access.ReadOnly)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			node, ref := repotest.New(serial.Format{}), reflog.Ref{Database: "db", Name: "b"}
			leader, voter := New(node, 1<<20, 1<<20, t.TempDir()), New(node, 1<<20, 1<<20, t.TempDir())
			voter.sequencer = followingVoter{&linkToLeader{Sequencer: voter.sequencer, leader: leader}}
			var holders sync.WaitGroup
			done := make(chan struct{})
			for range 6 {
				holders.Go(func() {
					tx := setUp(leader, voter)
					defer tx.releaseTurns()
					_, err := tx.holdTurn(t.Context(), ref)
					assert.NoError(t, err)
					<-done
				})
			}
			synctest.Wait()
			assert.EqualValues(t, 1, leader.queues.active[ref].members.Load(), name)
			close(done)
			holders.Wait()
			assert.Empty(t, leader.queues.active, name)
		})
	}
}
