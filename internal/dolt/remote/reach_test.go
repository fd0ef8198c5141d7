package remote_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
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
