package primary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestABigCommitIsTakenByHashBeyondTheLimitOfShipments(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main := leader.create("main", small)
	for _, n := range []*node{leader, others[1]} {
		for range 2000 {
			defer n.transfer.Ship(noticeOf(newReference(0), main.proposal())).Release()
		}
	}
	r.agree(main, others[0].create("imported", big))
}

func TestVotersForgetAnAnnouncementWhoseOriginHasDied(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	notice := noticeOf(newReference(0), leader.create("main", small).proposal())
	others[0].transfer.Ship(notice)
	others[0].announce(notice)
	listed := func() int {
		route, _ := leader.Route()
		return len(route.Announced)
	}
	r.await("the announcement", func() bool { return listed() == 1 })
	others[0].stop()
	r.await("its end", func() bool { return listed() == 0 })
	require.NoError(t, leader.set(&branch{name: "imported"}, r.graph.Tree(big)))
}

func (b *branch) proposal() *reflog.Proposal {
	return &reflog.Proposal{Database: database, Updates: []reflog.Update{{Name: b.name}}}
}
