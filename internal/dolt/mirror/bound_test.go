package mirror_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func (g *group) Decided() decision.Record {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.decided
}

func (g *group) Decide(_ context.Context, _ reflog.Author, edit decision.Edit) (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.decided.Mirrors = maps.Clone(g.records)
	g.decided, err = g.decided.With(edit)
	return err
}

func TestANewLeaderDoesNotProlongAMirrorsOwnBound(t *testing.T) {
	t.Parallel()
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	name := s.voter.Statuses()[0].Database
	_, err := s.voter.SetBound(t.Context(), reflog.Author{}, mirror.Bound{Database: name, MaxStaleness: time.Hour})
	require.NoError(t, err)
	awaitOutage := func(recorded bool) {
		require.Eventually(t, func() bool { return recorded == (s.voter.Decided().Bounds[name].LostAt != 0) },
			time.Minute, 5*time.Millisecond)
	}

	s.dolt.Cut.Store(true)
	awaitOutage(true)
	_, marks := s.voter.mark()
	require.Zero(t, marks, "the default bound has passed, and does not count")

	backdated := decision.OutageEdit{Database: []byte(name), LostAt: time.Now().Add(-time.Hour).Unix()}
	s.voter = s.voter.start(t.TempDir(), nil)
	require.NoError(t, s.voter.Decide(t.Context(), reflog.Author{}, decision.Edit{Outage: &backdated}))
	s.voter.awaitStale(true)

	s.dolt.Cut.Store(false)
	s.voter.awaitStale(false)
	awaitOutage(false)
}
