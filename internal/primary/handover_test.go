package primary

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestOnlyTheLeaderStepsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)

		var heir string
		others[0].seat.tell(func(core *consensus.Core) { heir = core.Abdicate() })
		assert.Empty(t, heir)
		r.await("another voter to lead, though the leader runs", func() bool {
			leader.StepDown()
			return others[0].Leading() || others[1].Leading()
		})
		leader.edit(main, 1)
		r.agree(main)
	})
}

func TestRivalHandoversDoNotPassTheLeadToAndFro(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		r.agree(leader.create("main", small))
		before := leader.seat.standing().Term
		var rivals sync.WaitGroup
		for _, n := range append(others, leader) {
			rivals.Go(func() {
				if err := n.HandOver(t.Context(), n.voter.Name); err != nil {
					assert.ErrorContains(t, err, "and lost it again")
				}
			})
			time.Sleep(retryInterval / 3)
		}
		rivals.Wait()
		assert.Less(t, leader.seat.standing().Term, before+10)
	})
}
