package primary

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// The sockets are real, since what waits in their buffers decides when the others hear of the entry.
func TestSoundVotersAnswerWhileANarrowLeaderSendsAHugeEntry(t *testing.T) {
	t.Parallel()
	linksFrom := map[string][]*faultnet.Proxy{}
	r := newRigOn(t, faultnet.Loopback{}, 3, func(opts *Options) {
		for i, other := range opts.Peers {
			if other.Name != opts.Self.Name {
				link, err := faultnet.Listen(other.Address)
				require.NoError(t, err)
				t.Cleanup(func() { link.Close() })
				linksFrom[opts.Self.Name], opts.Peers[i].Address = append(linksFrom[opts.Self.Name], link), link.Addr()
			}
		}
	})
	leader, others := r.roles()
	main := leader.create("main", small)
	r.agree(main)
	for _, link := range linksFrom[leader.voter.Name] {
		link.Set(faultnet.Conditions{BytesPerSecond: 200 << 10, Queue: 20 * time.Millisecond})
	}
	huge := &reflog.Proposal{Database: database}
	for range 50_000 {
		huge.Updates = append(huge.Updates, reflog.Update{Name: strings.Repeat(rand.Text(), 7), Target: main.state.Target})
	}
	ctx, giveUp := context.WithCancel(t.Context())
	_, err := leader.writer.submitWrite(ctx, &command.Write{Proposal: huge}, order{placed: sync.OnceFunc(giveUp)})
	require.ErrorIs(t, err, repo.ErrUnknownOutcome)

	_, err = others[0].finds("main", repo.Need{Latest: true}, patience)
	require.NoError(t, err)
}
