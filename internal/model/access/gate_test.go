package access

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

type countedRefs struct {
	reflog.Catalog
	read int
}

func (c *countedRefs) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for live, err := range c.Catalog.Refs(database, prefix) {
			if c.read++; !yield(live, err) {
				return
			}
		}
	}
}

func TestTheGateReadsNoOtherUsers(t *testing.T) {
	g, hash := newGroup(t), hashOf(t, "secret")
	for i := range 50 {
		require.NoError(t, g.edit(Edit{Action: AddUser, User: fmt.Sprint("bot", i), Hash: hash, Role: ReadWrite}))
	}
	refs := &countedRefs{Catalog: g.refs}
	_, err := g.gate.Next(g.head, refs, &reflog.Proposal{
		Author: g.policy().accounts["bot1"].rights.Author, Database: "atlas", Scope: reflog.AnyDatabase,
		Updates: []reflog.Update{{Name: "refs/heads/main", Target: g.newTarget()}},
	}, time.Now())
	require.NoError(t, err)
	require.Equal(t, 2, refs.read, "the password and the one grant")
}

func TestAProtectionThatComesFirstStopsWhatRequiredNone(t *testing.T) {
	g := newGroup(t)
	p := reflog.Proposal{
		Database: "atlas", Scope: reflog.AnyDatabase,
		Updates: []reflog.Update{{Name: "refs/heads/v1", Target: g.newTarget()}},
	}
	require.NoError(t, RequireUnprotected(g.refs, &p, "so no", "refs/tags/v1"))
	require.NoError(t, g.edit(Edit{Action: Protect, Pattern: "atlas/v*"}))
	require.ErrorAs(t, g.submit(p), new(*reflog.ConflictError))
	require.ErrorIs(t, RequireUnprotected(g.refs, &p, "so no", "refs/tags/v1"), ErrDenied)
}
