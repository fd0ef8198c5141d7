package primary

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

func filler(ctx context.Context, stage chunk.ReadWriter) (chunk.Addr, error) {
	return stage.Put(ctx, chunktest.New([]byte("filler")).Data)
}

func (n *node) decisionsInRefs() decision.Record {
	view := n.store.View()
	defer view.Release()
	record, err := decision.Read(view)
	require.NoError(n.rig, err)
	return record
}

func TestWhatAnEarlierReleaseKeptInTheNotesMovesIntoTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var upgraded atomic.Bool
		r := newRig(t, 3, func(opts *Options) {
			opts.Filler = func(ctx context.Context, stage chunk.ReadWriter) (chunk.Addr, error) {
				if !upgraded.Load() {
					return chunk.Addr{}, errors.New("that release made no decisions")
				}
				return filler(ctx, stage)
			}
		})
		n := r.nodes[0]
		main := n.create("main", small)
		mirror := &decision.MirrorEdit{Database: []byte(database), Source: []byte("follow http://source/atlas")}
		for _, old := range []command.Order{{Mirror: mirror}, {Forget: "web.1"}, {Forget: "web.2"}, {Readmit: "web.2"}} {
			require.NoError(t, n.seat.order(t.Context(), old).Err)
		}
		r.agree(main)
		require.EqualValues(t, 1, n.store.Head().Position, "those orders made no entries")
		require.NoError(t, n.store.Sync(t.Context())) // one voter then has them in its notes, and the others replay them
		for _, n := range r.nodes {
			n.restartFrom(n.copyDisk())
		}
		r.awaitReady(r.nodes...)
		holds := func() {
			t.Helper()
			require.ErrorIs(t, n.set(main, r.graph.Edit(main.state.Target)), repo.ErrMirrored)
			_, err := n.join("web.1", 1, "here")
			require.ErrorIs(t, err, protocol.ErrForgotten)
		}
		holds()

		upgraded.Store(true)
		r.await("the move", func() bool { return n.Decided().InLog })
		holds()
		require.Equal(t, decision.Forgotten{"web.1"}, n.decisionsInRefs().Forgotten)
		require.Equal(t, map[string]string{database: string(mirror.Source)}, n.decisionsInRefs().Mirrors)
		require.NotContains(t, string(n.store.Note("primary.group")), "source")
		require.ErrorContains(t, n.seat.order(t.Context(), command.Order{Readmit: "web.1"}).Err, "earlier release")
		r.agree(main)
	})
}

func TestAnElectionDoesNotShortenWhatIsKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, func(opts *Options) { opts.MinHistory = 0 })
		leader, others := r.roles()
		longer := *leader.settings.Load()
		longer.MinHistory = time.Hour
		leader.Reconfigure(longer)
		n := others[0]
		r.await("the record", func() bool { return n.Decided().HasRetention() })
		main := n.create("main", small)
		made := n.store.Head().Position
		leader.stop()

		var voters census
		r.await("a leader that has stopped waiting for the old one", func() bool {
			for _, other := range others {
				_ = other.leadership.leading(func(t *term) { n, voters = other, other.leadership.census(t) })
			}
			return voters.complete
		})
		uptime := n.seat.roster().Uptime
		r.await("time to pass", func() bool { return n.seat.roster().Uptime > uptime })
		require.Less(t, n.floor(), made)
		require.Len(t, n.leadership.retentionProblems(voters), 2)

		shorter := *n.settings.Load()
		shorter.MinHistory = time.Millisecond
		n.Reconfigure(shorter)
		r.await("an edit to shorten it", func() bool { return n.floor() >= made })
		n.shows(main)
	})
}

func TestNotesOlderThanTheHeadGiveNoMirror(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, func(opts *Options) {
			opts.Filler = func(context.Context, chunk.ReadWriter) (chunk.Addr, error) {
				return chunk.Addr{}, command.ErrLaterRelease
			}
		}).nodes[0]
		mirror := &decision.MirrorEdit{Database: []byte("other"), Source: []byte("follow http://source/atlas")}
		require.NoError(t, n.seat.order(t.Context(), command.Order{Mirror: mirror}).Err)
		notes := map[string][]byte{"primary.applied": n.store.Note("primary.applied")}
		n.create("main", small)
		n.stop()
		st := n.openStore()
		defer func() { require.NoError(t, st.Close()) }()
		m, err := machine.Load(st, chunktest.Format{}, n.credentials.GroupSecret)
		require.NoError(t, err)
		log, err := wal.Read(disktest.Over(n.fs()), wal.DirIn(n.dir), 0)
		require.NoError(t, err)
		log.Commit = math.MaxUint64
		require.NoError(t, m.Replay(t.Context(), machine.TailOf(log, m.Checkpoint())))
		require.Len(t, m.State().Decided.Mirrors, 1)
		require.NoError(t, st.Apply(t.Context(), store.Batch{Notes: notes}))
		require.NoError(t, m.Reload())
		require.Empty(t, m.State().Decided.Mirrors)
	})
}

func TestTheFirstDecisionCanEndTheLastFactOfTheNotes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, func(opts *Options) {
			opts.Filler = func(ctx context.Context, stage chunk.ReadWriter) (chunk.Addr, error) {
				if ctx.Value(operator{}) == nil {
					return chunk.Addr{}, errors.New("the leader has yet to move the notes")
				}
				return filler(ctx, stage)
			}
		}).nodes[0]
		mirror := &decision.MirrorEdit{Database: []byte(database), Source: []byte("follow http://source/atlas")}
		require.NoError(t, n.seat.order(t.Context(), command.Order{Mirror: mirror}).Err)
		require.NoError(t, n.SetMirror(context.WithValue(t.Context(), operator{}, true), database, ""))
		require.Empty(t, n.Mirrors())
	})
}

// operator marks the context of a decision that the leader did not make by itself.
type operator struct{}
