package promotion

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

const database = "db"

var target = chunk.Addr{1}

// storeWith has one entry, which points some refs at target.
func storeWith(t *testing.T, refs ...string) *store.Store {
	st, err := store.Open(store.Options{
		Dir: t.TempDir(), Cluster: "test", Format: chunktest.Format{}, KeepHistory: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	p := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase}
	for _, name := range refs {
		p.Updates = append(p.Updates, reflog.Update{Name: name, Target: target})
	}
	view := st.View()
	defer view.Release()
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(t, err)
	require.NoError(t, st.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, MayLack: true}))
	return st
}

// The follower may have fenced the write through the other voters, and told its client that it failed.
func TestAFollowersWriteThroughThePromotedVoterMayHaveBeenRefused(t *testing.T) {
	t.Parallel()
	for origin, want := range map[reflog.Ticket]bool{{}: false, {Voter: "a", Run: 1, Number: 1}: true} {
		fencing := reflog.Fencing{Ticket: reflog.Ticket{Voter: "p1", Run: 1, Number: 1}, Origin: origin}
		w := command.Write{Proposal: &reflog.Proposal{Database: database, Fencing: fencing}}
		var entry consensus.Committed
		entry.Data = w.Encode()
		require.Equal(t, want, hasWriteFromOutside(machine.Tail{Entries: []consensus.Committed{entry}}, "p1"))
	}
}

func TestABranchThatAWriteOnlyChecksIsNotSetAside(t *testing.T) {
	t.Parallel()
	st := storeWith(t, "refs/heads/main")
	main := reflog.State{Incarnation: 1, Target: target}
	aside, err := divert(st, &reflog.Proposal{Database: database, Updates: []reflog.Update{
		{Name: "refs/heads/main", Expect: main, Target: target}, {Name: "refs/tags/v1", Target: target},
	}}, 1)
	require.NoError(t, err)
	require.Equal(t, []reflog.Update{{Name: "refs/tags/recovered/0/v1", Target: target}}, aside.Updates)
}

func TestACommitIsSetAsideUnderANumberIfItsNameWillNotDo(t *testing.T) {
	t.Parallel()
	st := storeWith(t, "refs/heads/main", "refs/heads/recovered/0/EDIT")
	for _, name := range []string{"edit", strings.Repeat("x", reflog.MaxRefName-len("refs/heads/"))} {
		aside, err := divert(st, &reflog.Proposal{
			Database: database, Updates: []reflog.Update{{Name: "refs/heads/" + name, Target: target}},
		}, 7)
		require.NoError(t, err)
		require.Equal(t, []reflog.Update{{Name: "refs/heads/recovered/0/7-0", Target: target}}, aside.Updates)
	}
}

// authorsAside sets some writes aside, and returns the user of each entry that they make.
func authorsAside(t *testing.T, proposals ...*reflog.Proposal) (users []string) {
	st := storeWith(t, "refs/heads/main")
	m, err := machine.Load(st, chunktest.Format{}, []byte("secret"))
	require.NoError(t, err)
	m.AllowLoss()
	var tail machine.Tail
	for i, p := range proposals {
		p.Fencing.Ticket.Number = 1
		var e consensus.Committed
		e.Index, e.Data = uint64(i+1), (&command.Write{Proposal: p}).Encode()
		tail.Entries = append(tail.Entries, e)
	}
	before := st.Head().Position
	require.NoError(t, replayAside(t.Context(), m, tail))
	view := st.View()
	defer view.Release()
	for event, err := range view.Events(before) {
		require.NoError(t, err)
		users = append(users, event.User)
	}
	return users
}

func writeBy(author reflog.Author) *reflog.Proposal {
	return &reflog.Proposal{
		Database: database, Author: author, Updates: []reflog.Update{{Name: "refs/heads/edit", Target: target}},
	}
}

func TestAWriteThatIsSetAsideKeepsItsAuthor(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"ann"}, authorsAside(t, writeBy(reflog.Author{Name: "ann"})))
}

func TestAWriteThatTheRightsDenyGoesAsideOnlyIfThoseAreInDoubtToo(t *testing.T) {
	t.Parallel()
	unknown := reflog.Author{Name: "ann", Account: 2}
	require.Empty(t, authorsAside(t, writeBy(unknown)))
	changeOfUsers := &reflog.Proposal{Database: reflog.ClusterDatabase, Scope: reflog.AnyDatabase}
	require.Equal(t, []string{"ann"}, authorsAside(t, changeOfUsers, writeBy(unknown)))
}
