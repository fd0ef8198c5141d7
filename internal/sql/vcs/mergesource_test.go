package vcs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Whoever has the turn of the merge's branch may want that of its source next.
func TestAMergeThatWaitsForItsBranchLeavesItsSourceFree(t *testing.T) {
	withMergeUnderWay(t, func(r *gateRig) {
		r.must(func(ctx *sql.Context, tx *Tx) error { return tx.CreateBranch(ctx, mainBranch, "side", "other", true) })
		held := make(chan heldTurn)
		hold := func(branch string) {
			turn, err := r.holdHere(r.Context(), reflog.Ref{Database: "db", Name: "refs/heads/" + branch})
			assert.NoError(r, err)
			held <- turn
		}
		go hold("topic")
		synctest.Wait()
		r.fate <- nil
		branch, began := <-held, time.Now()
		synctest.Wait()
		go hold("side")
		release([]heldTurn{<-held, branch})
		require.Zero(r, time.Since(began))
	})
}
