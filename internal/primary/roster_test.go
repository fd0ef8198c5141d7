package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAFollowerThatBecomesAVoterHoldsNoLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, func(opts *Options) { opts.MinHistory = 0 })
		n := r.nodes[0]
		follower, err := n.join("p2", 1, "here")
		require.NoError(t, err)
		main := n.create("main", small)
		follower.Durable = 1
		r.await("the report", func() bool { follower.tell(n); return n.floor() == 1 })

		r.grow(n)
		n.edit(main, 2)
		r.await("the floor to pass the former follower", func() bool { return n.floor() == 3 })
	})
}
