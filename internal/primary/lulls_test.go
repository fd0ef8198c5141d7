package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestEveryVoterPutsOffDeletesForALullButNoLonger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		for _, n := range append(others, leader) {
			b := n.create("doomed at "+n.name, small)
			var end time.Time
			r.await("it has heard", func() bool {
				others[0].Sequencer().HoldDeletes(time.Hour)
				end = time.Now().Add(n.writer.lull.left())
				return time.Until(end) > maxLull/2
			})
			require.LessOrEqual(t, time.Until(end), maxLull)
			_, err := n.submit(t.Context(), reflog.Update{Name: b.name, Expect: b.state}, nil)
			require.NoError(t, err)
			require.False(t, time.Now().Before(end))
		}
	})
}

func TestALullHoldsUpOnlyDeletesThatNeedNoneThemselves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, _ := newRig(t, 1, nil).roles()
		b := n.create("doomed", small)
		n.writer.lull.mu.Lock()
		n.writer.lull.end = time.Now().Add(time.Hour)
		n.writer.lull.mu.Unlock()
		n.edit(b, 1)
		n.create("new", small)

		remove := reflog.Update{Name: b.name, Expect: b.state}
		brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := n.submit(brief, remove, nil)
		require.ErrorIs(t, err, repo.ErrUnavailable)
		require.NotErrorIs(t, err, repo.ErrUnknownOutcome)
		n.shows(b)

		_, err = n.Submit(t.Context(), &reflog.Proposal{
			Database: database, NoTombstoneSince: 1, Updates: []reflog.Update{remove, {Name: "renamed", Target: b.state.Target}},
		}, nil)
		require.NoError(t, err)
	})
}
