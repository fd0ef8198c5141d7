package remote_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestALimitedUserGetsOnlyChunksOfItsRefs(t *testing.T) {
	w := newWorld(t, 0)
	hidden := w.commit("refs/heads/hidden", "not for all")
	allowed := map[chunk.Addr]bool{}
	for _, c := range dolttest.Reach(t, w, w.main) {
		allowed[c.Addr] = true
	}
	full, limited := w.open("reader"), w.open("limited")
	assert.Equal(t, targets{mainRef: w.main}, branchesOf(t, limited.refMap()))
	for _, restart := range []bool{false, true} {
		if restart { // the client now asks for chunks whose parents this server has not given it
			w.Restart(t)
		}
		for _, c := range append(dolttest.Reach(t, w, hidden), chunk.Chunk{Addr: full.root},
			chunk.Chunk{Addr: chunk.Addr{1}}) {
			_, err := limited.locate(c.Addr)
			if allowed[c.Addr] {
				assert.NoError(t, err)
			} else {
				requireRefusal(t, err, codes.PermissionDenied, "may read reaches")
			}
		}
	}
	limited.path = "other"
	requireRefusal(t, limited.rebase(), codes.PermissionDenied, "may not read")
}

func TestAHashIsNotEnoughToPutABranchOnAHiddenCommit(t *testing.T) {
	w := newWorld(t, 0)
	hidden, older := w.commit("refs/heads/hidden", "not for all"), w.main
	w.commit(mainRef, "newer")
	limited := w.open("limited")
	assert.False(t, limited.has(hidden))
	_, err := limited.prepare(targets{"refs/heads/own/1": hidden})()
	requireRefusal(t, err, codes.FailedPrecondition, "incomplete")

	require.True(t, limited.has(older))
	limited.expect(true, limited.prepare(targets{"refs/heads/own/1": older}))
}

func TestAHashIsNotEnoughToCommitAHiddenDatabase(t *testing.T) {
	w := newWorld(t, 0)
	head := w.commit("refs/heads/hidden", "not for all")
	hidden, err := commit.Load(t.Context(), w, head)
	require.NoError(t, err)
	limited := w.open("limited")
	assert.False(t, limited.has(hidden.Root))
	own, err := commit.Write(t.Context(), limited, nil, hidden.Root, commit.Meta{Message: "the same tables"})
	require.NoError(t, err)
	_, err = limited.prepare(targets{"refs/heads/own/1": own.Addr})()
	requireRefusal(t, err, codes.FailedPrecondition, "incomplete")
}

func TestADataURLEndsWithItsUser(t *testing.T) {
	w := newWorld(t, 0)
	limited := w.open("limited")
	url, err := limited.locate(w.main)
	require.NoError(t, err)
	before, _ := limited.send(http.MethodGet, url, nil)
	w.Removed.Store(true)
	after, _ := limited.send(http.MethodGet, url, nil)
	assert.Equal(t, []int{http.StatusOK, http.StatusForbidden}, []int{before, after})
}

func TestAnAddressIsNotEnoughToBuildOnHiddenRows(t *testing.T) {
	w := newWorld(t, 0)
	hidden := w.commit("refs/heads/hidden", "not for all")
	allowed := map[chunk.Addr]bool{}
	for _, c := range dolttest.Reach(t, w, w.main) {
		allowed[c.Addr] = true
	}
	for _, c := range dolttest.Reach(t, w, hidden) {
		if allowed[c.Addr] {
			continue
		}
		limited := w.open("limited")
		assert.False(t, limited.has(c.Addr), serial.KindOf(c.Data))
		tables, err := tree.Source{Chunks: limited}.Empty(tree.Addresses()).SetAddrs(t.Context(), limited,
			targets{"stolen": c.Addr})
		require.NoError(t, err)
		root, err := (&commit.Root{Tables: tables}).Write(t.Context(), limited)
		require.NoError(t, err)
		own, err := commit.Write(t.Context(), limited, nil, root, commit.Meta{})
		require.NoError(t, err)
		_, err = limited.prepare(targets{"refs/heads/own/1": own.Addr})()
		requireRefusal(t, err, codes.FailedPrecondition, "incomplete")
	}
}

func TestALimitedUserNeedNotBringWhatItMayRead(t *testing.T) {
	w := newWorld(t, 0)
	head, err := commit.Load(t.Context(), w, w.main)
	require.NoError(t, err)
	for _, c := range dolttest.Reach(t, w, head.Root) {
		assert.True(t, w.open("limited").has(c.Addr), serial.KindOf(c.Data))
	}
	limited := w.open("limited")
	own := dolttest.Commit(t, limited, "mine", w.main)
	w.Restart(t) // the node forgets what it has shown
	limited.expect(true, limited.prepare(targets{"refs/heads/own/1": own}))
}

func TestWhatTheNodeAdmitsToHavingALimitedUserCanRead(t *testing.T) {
	w := newWorld(t, 0)
	left := w.commit("refs/heads/own/1", "forced away")
	chunks := dolttest.Reach(t, w, left)
	w.point("refs/heads/own/1", chunk.Addr{})
	limited := w.open("limited")
	for _, c := range chunks {
		if limited.has(c.Addr) {
			_, err := limited.locate(c.Addr)
			assert.NoError(t, err, serial.KindOf(c.Data))
		}
	}
}

func TestTheHeadsOfALimitedUsersRootOutlastTheirBranches(t *testing.T) {
	w := newWorld(t, 0)
	head := w.commit("refs/heads/own/brief", "soon gone")
	limited := w.open("limited")
	w.point("refs/heads/own/brief", chunk.Addr{})
	assert.True(t, limited.has(head))
}

func TestALimitedUserGetsNothingOfAnothersUpload(t *testing.T) {
	w := newWorld(t, 0)
	writer, limited := w.open("writer"), w.open("limited")
	secret := dolttest.Commit(t, writer, "not for all", w.main)
	require.NoError(t, writer.add())
	assert.False(t, limited.has(secret))
	_, err := limited.locate(secret)
	requireRefusal(t, err, codes.PermissionDenied, "may read reaches")
	_, err = limited.prepare(targets{"refs/heads/own/1": secret})()
	requireRefusal(t, err, codes.FailedPrecondition, "incomplete")
}

// Dolt would try again for ever if it were told that the root had changed.
func TestAPushToAHiddenBranchIsRefusedAsToAnAbsentOne(t *testing.T) {
	w := newWorld(t, 0)
	w.commit("refs/heads/hidden", "not for all")
	for _, ref := range []string{"refs/heads/hidden", "refs/heads/absent"} {
		_, err := w.open("limited").prepare(targets{ref: w.main})()
		requireRefusal(t, err, codes.PermissionDenied, "lacks the role read-write")
	}
}

func TestAPushOfSomeRefsCreatesNoDatabase(t *testing.T) {
	w := newWorld(t, 0)
	_, err := w.Submit(t.Context(), &reflog.Proposal{Database: atlas, Scope: reflog.DropDatabase}, nil)
	require.NoError(t, err)
	limited := w.open("limited")
	first, err := commit.Initial(t.Context(), limited, 0, commit.Meta{})
	require.NoError(t, err)
	_, err = limited.prepare(targets{"refs/heads/own/1": first.Addr})()
	requireRefusal(t, err, codes.PermissionDenied, "default branch")
}

func TestACommitDescendsOnlyFromItsParents(t *testing.T) {
	w := newWorld(t, 0)
	older, head := w.main, w.commit(mainRef, "must stay")
	for _, lie := range []func(c *serial.Commit){
		func(c *serial.Commit) { c.Parents = []chunk.Addr{older} },
		func(c *serial.Commit) { c.Parents, c.Height = []chunk.Addr{older}, c.Height-1 },
		func(c *serial.Commit) { c.Parents, c.Height = nil, 1 },
	} {
		writer := w.open("writer")
		honest, err := commit.Load(t.Context(), writer, dolttest.Commit(t, writer, "on top", head))
		require.NoError(t, err)
		lie(&honest.Commit)
		honest.Addr, _ = writer.Put(t.Context(), honest.Encode())
		child, err := commit.Write(t.Context(), writer, nil, honest.Root, commit.Meta{}, honest)
		require.NoError(t, err)
		_, err = writer.prepare(targets{mainRef: child.Addr})()
		requireRefusal(t, err, codes.FailedPrecondition, "damaged")
	}
}
