package uplink

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestAFollowerLagsOnceItLacksWhatTheVoterHadSecondsAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heads recentHeads
		const steps = reflog.Position(patience / pingInterval)
		for position := reflog.Position(1); position < 50; position++ {
			require.Equal(t, position-min(position, steps), heads.overdue(position))
			require.LessOrEqual(t, len(heads.samples), int(steps)+1)
			time.Sleep(pingInterval)
		}
	})
}

func TestAnUploadKeepsATurnOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &voter{turn: make(chan struct{}, 1)}
		v.turn <- struct{}{}
		cargo := &unloading{stay: &stay{guest: v, frames: make(chan frame)}, line: t.Context(), patience: patience}
		go func() { assert.NoError(t, cargo.skip()) }()
		for sent := time.Duration(0); sent < 2*patience; sent += patience / 5 {
			time.Sleep(patience/5 - time.Millisecond)
			cargo.frames <- frame{kind: kindCargo}
			synctest.Wait()
			assert.Equal(t, sent < patience, v.Keeps(repo.Changes), sent)
		}
		cargo.frames <- frame{kind: kindGo}
	})
}

// putCommit stages one with a random message, and with no tables that a walk would miss.
func putCommit(t *testing.T, stage repo.Stage, messageBytes int, parents ...chunk.Addr) chunk.Addr {
	message := make([]byte, messageBytes)
	for i := range message {
		message[i] = byte('a' + rand.IntN(26))
	}
	root, err := stage.Put(t.Context(), (&serial.RootValue{}).Encode())
	require.NoError(t, err)
	addr, err := stage.Put(t.Context(), (&serial.Commit{Root: root, Parents: parents, Message: string(message)}).Encode())
	require.NoError(t, err)
	return addr
}

func TestAVoterKeepsABigCargoForTheNextTry(t *testing.T) {
	var head chunk.Addr
	sizes := make(chan int64, 1)
	v := &voter{answer: func(ctx context.Context, e access.Errand) error {
		for addr := head; ; {
			c, err := commit.Load(ctx, e.Stage, addr)
			if err != nil || len(c.Parents) == 0 {
				sizes <- e.Size
				return err
			}
			addr = c.Parents[0]
		}
	}}
	u, visit := v.link(t)
	write := emptyWrite(t, u)
	write.Cargo.Old = repotest.New(serial.Format{})
	send := func(messageBytes int, parents ...chunk.Addr) (largestCargo int64) {
		head = putCommit(t, write.Cargo.Stage, messageBytes, parents...)
		write.Cargo.Moves = []reflog.Update{{Target: head}}
		_, err := visit.Ask(t.Context(), write)
		require.NoError(t, err)
		return <-sizes
	}
	first := send(2 * keptBytes)
	require.Equal(t, first, send(keptBytes, head), "only the second commit has travelled")
	visit.End(repo.Shipped)
	require.Greater(t, send(1, head), first+keptBytes)
	visit.End(repo.Shipped)
	require.Eventually(t, func() bool { return v.Open() == 0 }, time.Minute, time.Millisecond)
}

func TestAFollowerLooksForTheVoterThatKeepsTheLocksNow(t *testing.T) {
	var keeper atomic.Int32
	voters := make([]*voter, 2)
	for i := range voters {
		voters[i] = &voter{answer: func(context.Context, access.Errand) error {
			assert.EqualValues(t, i, keeper.Load())
			return nil
		}}
	}
	_, visit := link(t, voters...)
	for _, now := range []int32{0, 1, 0} {
		keeper.Store(now)
		voters[now].SetFaults(repotest.Faults{})
		voters[1-now].SetFaults(repotest.Faults{ReadOnly: "the other"})
		_, err := visit.Ask(t.Context(), repo.Errand{Subject: repo.Locks})
		require.NoError(t, err)
	}
}

type sickDisk struct{ stuck, hangs atomic.Bool }

func (d *sickDisk) IsStuck() bool { return d.stuck.Load() }
func (d *sickDisk) Hangs() bool   { return d.hangs.Load() }

func TestAFollowerWhoseDiskHangsLosesItsTurnsAndLocks(t *testing.T) {
	for _, subject := range []repo.Subject{repo.Changes, repo.Locks} {
		v, disk := &voter{}, new(sickDisk)
		v.answer = func(context.Context, access.Errand) error {
			v.turn <- struct{}{}
			return nil
		}
		u, visit := v.link(t)
		u.disk = disk
		reply, err := visit.Ask(t.Context(), repo.Errand{Subject: subject})
		require.NoError(t, err)
		disk.hangs.Store(subject == repo.Locks)
		disk.stuck.Store(true)
		require.Eventually(t, func() bool { return !v.Keeps(subject) }, time.Minute, time.Millisecond)
		if subject == repo.Locks {
			<-reply.Lost
			_, err = u.NewStage()
			require.ErrorIs(t, err, repo.ErrUnavailable)
		}
	}
}

func TestARemovedUserLosesItsLocksThoughItsFollowerHasNotHeard(t *testing.T) {
	for _, awaitsAnother := range []bool{false, true} {
		v := &voter{}
		v.answer = func(ctx context.Context, _ access.Errand) error {
			if v.Keeps(repo.Locks) {
				v.removed.Store(true)
				<-ctx.Done()
				return ctx.Err()
			}
			v.turn <- struct{}{}
			return nil
		}
		_, visit := v.link(t)
		reply, err := visit.Ask(t.Context(), repo.Errand{Subject: repo.Locks})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if awaitsAnother {
			_, err = visit.Ask(ctx, repo.Errand{Subject: repo.Locks, Locked: true})
			require.ErrorIs(t, err, reflog.ErrVoidLocks)
		}
		v.removed.Store(true)
		require.Eventually(t, func() bool { return !v.Keeps(repo.Locks) }, 30*time.Second, time.Millisecond)
		<-reply.Lost
	}
}

func TestAFollowerAtWhichNobodyWroteHasNothingToSettleAfterARestart(t *testing.T) {
	v := &voter{}
	first, _ := v.link(t)
	require.NoError(t, first.Settle(t.Context()))
	first.stop()
	v.cutOff.Store(true)

	second := New(first.opts)
	defer second.stop()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	knownbug.Open(t, "writing-replica-refuses-latest-reads", "it needs a primary", func(t require.TestingT) {
		require.NoError(t, second.Settle(ctx), "it needs a primary")
	})
}
