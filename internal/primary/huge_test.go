package primary

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var hugeRefs = flag.Int("refs", 20_000, "how many refs one entry creates and another drops")

// It runs alone, since it takes the processor from groups that must answer in time. That is also why its clock is real.
func TestOneEntryCreatesManyRefsAndOneDropsThem(t *testing.T) {
	r := newRigOn(t, faultnet.Loopback{}, 3, nil)
	_, others := r.roles()
	n := others[0]
	main := n.create("main", small)
	push := &reflog.Proposal{Database: "many", Scope: reflog.CreateDatabase}
	for i := range *hugeRefs {
		push.Updates = append(push.Updates, reflog.Update{
			Name: fmt.Sprint("refs/heads/branch-", i), Target: main.state.Target,
		})
	}
	for _, p := range []*reflog.Proposal{push, {Database: "many", Scope: reflog.DropDatabase}} {
		began := time.Now()
		_, err := n.Submit(t.Context(), p, nil)
		require.NoError(t, err)
		t.Log("took", time.Since(began), "term", n.seat.standing().Term)
		n.edit(main, 1)
	}
	r.agree(main)
	require.EqualValues(t, 1, n.store.Stats().Refs)
}
