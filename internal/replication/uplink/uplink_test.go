package uplink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

// voter is a Voter, its users and its one guest. It is at a position that the follower has, unless ahead is set.
type voter struct {
	*repotest.Node
	ahead  reflog.Position
	fences chan reflog.Ticket
	answer func(context.Context, access.Errand) error
	stalls func() bool
	cutOff atomic.Bool
	aside  atomic.Bool
	// removed ends the account of its users.
	removed atomic.Bool
	// turn has a token while the guest holds one.
	turn chan struct{}
}

func (v *voter) ProvenWithin(time.Duration) bool { return !v.cutOff.Load() }

func (v *voter) StandsAside() bool { return v.aside.Load() }

func (v *voter) FenceOrigin(_ context.Context, upTo reflog.Ticket) error {
	v.fences <- upTo
	return nil
}

func (v *voter) Login(name, password string) (func() *access.Rights, error) {
	if password != "secret\xff" {
		return nil, access.ErrWrongLogin
	}
	return func() *access.Rights {
		if v.removed.Load() {
			return access.Holding(name, access.None)
		}
		return access.Holding(name, access.ReadWrite)
	}, nil
}

func (v *voter) Answer(ctx context.Context, e access.Errand) ([]byte, error) {
	return e.Body, v.answer(ctx, e)
}

func (v *voter) Keeps(repo.Subject) bool { return len(v.turn) > 0 }

func (v *voter) End(repo.Subject) {
	select {
	case <-v.turn:
	default:
	}
}

func (v *voter) link(t *testing.T) (*Uplink, repo.Visit) { return link(t, v) }

func link(t *testing.T, voters ...*voter) (*Uplink, repo.Visit) {
	cluster, logger := peertest.NewCluster(t), slog.New(slog.DiscardHandler)
	var addresses []string
	for i, v := range voters {
		v.Node, v.fences, v.turn = repotest.New(serial.Format{}), make(chan reflog.Ticket, 8), make(chan struct{}, 1)
		server := peer.NewServer(cluster.Node(t, fmt.Sprint("p", i+1), status.Primary), logger)
		(&Host{
			Voter: v, Head: func() reflog.Head { return reflog.Head{Mark: reflog.Mark{Position: v.ahead}} },
			Format: serial.Format{}, Users: v, MaxConnections: 1, MaxBytes: 64 << 20,
			NewGuest: func() access.Guest { return v },
		}).Serve(server)
		address, _ := peertest.Serve(t, server)
		addresses = append(addresses, address)
	}
	st, err := store.Open(store.Options{Dir: t.TempDir(), Cluster: "test", Format: serial.Format{}, Logger: logger})
	require.NoError(t, err)
	u := New(Options{
		Store: st, Format: serial.Format{}, Credentials: cluster.Node(t, "a", status.Replica),
		Voters: func() []string { return addresses }, Accepting: func() bool { return true },
	})
	t.Cleanup(func() {
		u.stop()
		require.NoError(t, st.Close())
	})
	return u, u.NewVisit("ann", "secret\xff")
}

func emptyWrite(t *testing.T, u *Uplink) repo.Errand {
	staged, err := u.NewStage()
	require.NoError(t, err)
	t.Cleanup(staged.Close)
	return repo.Errand{Cargo: &repo.Cargo{Stage: staged}}
}

func TestAFollowersKeyAloneOpensNothing(t *testing.T) {
	conflict := &reflog.ConflictError{Ref: reflog.Ref{Database: "db", Name: "x"}}
	v := &voter{answer: func(context.Context, access.Errand) error { return fmt.Errorf("%w: %w", repo.ErrMirrored, conflict) }}
	u, visit := v.link(t)
	for _, password := range []string{"", "wrong"} {
		_, err := u.NewVisit("ann", password).Ask(t.Context(), emptyWrite(t, u))
		require.ErrorIs(t, err, access.ErrDenied)
	}
	_, err := visit.Ask(t.Context(), emptyWrite(t, u))
	require.ErrorIs(t, err, repo.ErrMirrored)
	require.NotErrorIs(t, err, access.ErrDenied)
	got, _ := errors.AsType[*reflog.ConflictError](err)
	require.Equal(t, conflict, got)
}

func TestAnErrorCrossesByItsCodeAndNotByItsWords(t *testing.T) {
	answers := make(chan error, 1)
	_, visit := (&voter{answer: func(context.Context, access.Errand) error { return <-answers }}).link(t)
	across := func(err error) error {
		answers <- err
		_, err = visit.Ask(t.Context(), repo.Errand{})
		return err
	}
	require.ErrorIs(t, across(&repo.CodedError{Cause: reflog.ErrDatabaseExists}), reflog.ErrDatabaseExists)
	for _, sentinel := range sentinels {
		require.NotErrorIs(t, across(errors.New(sentinel.Error())), sentinel)
	}
	coded, _ := errors.AsType[*repo.CodedError](across(&repo.CodedError{Number: 3058, State: "HY000", Cause: errors.New("a deadlock")}))
	require.EqualError(t, coded, "a deadlock")
	require.Equal(t, 3058, coded.Number)

	damage := across(store.ErrCorrupt)
	require.ErrorIs(t, damage, repo.ErrUnavailable)
	require.NotErrorIs(t, damage, store.ErrCorrupt, "the follower's own store is sound")
}

func TestCargoNeedsRoomInTheVotersMemory(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	part := make([]byte, 1<<20)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memorytest.Live(t) + 32<<20))
	require.ErrorIs(t, new(unloading).unpack(t.Context(), part, nil, nil), memory.ErrShort)
}

func TestSettleFencesWhatIsInDoubt(t *testing.T) {
	outcomes, origins := make(chan error, 2), make(chan reflog.Ticket, 2)
	v := &voter{answer: func(_ context.Context, e access.Errand) error {
		origins <- e.Origin
		return <-outcomes
	}}
	u, visit := v.link(t)
	settle := func() reflog.Ticket {
		require.NoError(t, errors.Join(u.Settle(t.Context()), u.Settle(t.Context())))
		require.Len(t, v.fences, 1)
		return <-v.fences
	}
	run := settle() // which voids the writes of an earlier process
	require.Equal(t, reflog.Ticket{Voter: "a", Run: run.Run}, run)

	outcomes <- repo.ErrUnknownOutcome
	_, err := visit.Ask(t.Context(), emptyWrite(t, u))
	require.ErrorAs(t, err, new(*repo.UnansweredError))
	require.Equal(t, <-origins, settle())

	// The group has dropped the run.
	outcomes <- reflog.ErrVoidOrigin
	outcomes <- nil
	_, err = visit.Ask(t.Context(), emptyWrite(t, u))
	require.NoError(t, err)
	require.Equal(t, run.Run, (<-origins).Run)
	require.Equal(t, settle().Run, (<-origins).Run)
}

func TestAnotherVoterTakesWhatOneRefusesForItsOwnTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		trouble               error
		voters, refuse, asked int
	}{
		"a full disk":         {fmt.Errorf("stage: %w", syscall.ENOSPC), 3, 1, 2},
		"a damaged disk":      {store.ErrCorrupt, 3, 1, 2},
		"a stop":              {store.ErrClosed, 3, 1, 2},
		"two of five":         {repo.ErrUnavailable, 5, 2, 3},
		"the whole group's":   {repo.ErrUnavailable, 5, 5, 3},
		"the only voter's":    {repo.ErrUnavailable, 1, 1, 1},
		"none, but an answer": {repo.ErrMirrored, 3, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var asked, askedTwice atomic.Int32
			voters := make([]*voter, c.voters)
			for i := range voters {
				var was atomic.Bool
				voters[i] = &voter{answer: func(context.Context, access.Errand) error {
					if was.Swap(true) {
						askedTwice.Add(1)
					}
					if int(asked.Add(1)) <= c.refuse {
						return c.trouble
					}
					return nil
				}}
			}
			u, visit := link(t, voters...)
			_, err := visit.Ask(t.Context(), emptyWrite(t, u))
			if c.asked > c.refuse {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, c.trouble)
				require.EqualError(t, err, c.trouble.Error())
			}
			require.EqualValues(t, c.asked, asked.Load())
			require.Zero(t, askedTwice.Load())
		})
	}
}

// stalled is a voter that never reaches the follower's position.
type stalled struct{ repo.Sequencer }

func (stalled) Applied(ctx context.Context, _ reflog.Position) (repo.View, error) {
	parallel.Sleep(ctx, 2*patience)
	return nil, repo.ErrStale
}

func (v *voter) Sequencer() repo.Sequencer {
	if v.stalls != nil && v.stalls() {
		return stalled{}
	}
	return v.Node.Sequencer()
}

func TestAnotherVoterTakesAnErrandFromOneThatIsBehindTheFollower(t *testing.T) {
	var asked atomic.Int32
	voters := make([]*voter, 2)
	for i := range voters {
		voters[i] = &voter{
			answer: func(context.Context, access.Errand) error { return chunk.Missing(chunk.Addr{1}) },
			stalls: func() bool { return asked.Add(1) == 1 },
		}
	}
	u, visit := link(t, voters...)
	_, err := visit.Ask(t.Context(), emptyWrite(t, u))
	require.True(t, chunk.IsMissing(err), "%v is not the second voter's answer", err)
}

func TestAnErrandEndsWithItsStatement(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	v := &voter{answer: func(ctx context.Context, _ access.Errand) error {
		interrupt()
		<-ctx.Done()
		return ctx.Err()
	}}
	_, visit := v.link(t)
	_, err := visit.Ask(ctx, repo.Errand{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestAVoterThatGivesUpAnErrandDoesNotCallItInterrupted(t *testing.T) {
	const links = 32 // since such an answer would race with the voter's hanging up
	outcomes := make(chan error, links)
	for range links {
		v := &voter{}
		v.answer = func(ctx context.Context, _ access.Errand) error {
			v.cutOff.Store(true)
			<-ctx.Done()
			return ctx.Err()
		}
		u, visit := v.link(t)
		write := emptyWrite(t, u)
		go func() {
			_, err := visit.Ask(t.Context(), write)
			outcomes <- err
		}()
	}
	for range links {
		require.ErrorAs(t, <-outcomes, new(*repo.UnansweredError), "so that the write is sent to another voter")
	}
}

func TestALaggingFollowerLosesItsTurn(t *testing.T) {
	v := &voter{ahead: 1}
	v.answer = func(context.Context, access.Errand) error {
		v.turn <- struct{}{}
		return nil
	}
	_, visit := v.link(t)
	reply, err := visit.Ask(t.Context(), repo.Errand{})
	require.NoError(t, err)
	require.NotNil(t, reply.Lost)
	select {
	case v.turn <- struct{}{}:
	case <-time.After(time.Minute):
		t.Fatal("no other writer got the turn")
	}
}

func TestAVoterThatStandsAsideKeepsOnlyItsLinesForLocks(t *testing.T) {
	v := &voter{answer: func(context.Context, access.Errand) error { return nil }}
	u, visit := v.link(t)
	address := u.opts.Voters()[0]
	forLocks, err := u.pools[repo.Locks].take(t.Context())
	require.NoError(t, err)
	forChanges, err := u.pools[repo.Changes].take(t.Context())
	require.NoError(t, err)

	v.aside.Store(true)
	select {
	case <-forChanges.life.Done():
	case <-time.After(time.Minute):
	}
	require.ErrorIs(t, context.Cause(forChanges.life), errStandsAside)
	_, err = u.pools[repo.Changes].dial(address)
	require.ErrorIs(t, err, errStandsAside)

	_, err = visit.Ask(t.Context(), repo.Errand{Subject: repo.Locks})
	require.NoError(t, err, "on a new line")
	time.Sleep(pingInterval) // so that the old line has been told too
	require.NoError(t, context.Cause(forLocks.life))
}
