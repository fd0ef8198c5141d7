package primary

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABigCommitLandsFromAVoterThatReachesOnlyTheLeader(t *testing.T) {
	t.Parallel()
	const hub = "p1"
	deadEnd, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = deadEnd.Close() })
	go new(node).accept(deadEnd) // it hangs up on every caller
	r := newRig(t, 5, func(opts *Options) {
		for i, other := range opts.Peers {
			if opts.Self.Name != hub && other.Name != hub && other.Name != opts.Self.Name {
				opts.Peers[i].Address = deadEnd.Addr().String()
			}
		}
	})
	spoke := r.nodes[1]
	r.await("the hub to lead", func() bool {
		s := spoke.seat.standing()
		return s.current && s.Leader == hub && len(s.Cut) == 3
	})
	imported := &branch{name: "import"}
	require.NoError(t, spoke.set(imported, r.graph.Tree(big)))
	r.agree(imported)
}
