package httpapi_test

import (
	"iter"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestASelectionThatCanNeverMatchIsRefused(t *testing.T) {
	client := newFixture(t, "127.0.0.1", false).client(httpapi.Login{})
	for _, query := range []string{"ref=release/*", "ref=a..b", "database=at*", "database=atlas/main", "rows=true&table=r*"} {
		_, err := httpapi.Get[httpapi.LogPage](t.Context(), client, "/v1/log?"+query)
		assert.Equal(t, http.StatusBadRequest, statusOf(err), query)
	}
}

func TestARefThatIsGivenWithoutProofSaysSo(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a")
	f.SetFaults(repotest.Faults{Unproven: true})
	answer, err := httpapi.Get[map[string]any](t.Context(), f.client(httpapi.Login{}), "/v1/ref?database=atlas&ref=a")
	require.NoError(t, err)
	assert.Equal(t, true, answer["unproven"])
}

func TestAPositionAboveTheFloorIsNotCalledPrunedByAFollowerThatLacksIt(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c")
	f.Prune()
	f.self.Store(&status.Node{Self: status.Self{Name: "replica-1", Role: status.Replica}, Floor: 2})
	for after, want := range map[reflog.Position]int{1: http.StatusGone, 2: http.StatusServiceUnavailable} {
		_, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: after})
		assert.Equal(t, want, statusOf(err), after)
	}
}

type withoutLog struct{ repo.View }

func (v withoutLog) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: v.Head().Position})
	}
}

func TestTheFeedWaitsForTheLogThatAFollowerIsFillingIn(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c")
	f.mu.Lock()
	f.filling = true
	f.mu.Unlock()
	f.self.Store(&status.Node{Self: status.Self{Name: "replica-1", Role: status.Replica}})
	page, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: 1})
	require.NoError(t, err)
	assert.Len(t, page.Events, 2)
}

func TestAPrimaryCallsAPositionAboveTheFloorPrunedOnlyOnceItHasSoughtItInVain(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c")
	f.Prune()
	for name, c := range map[string]struct {
		state  status.State
		oldest reflog.Position
		want   int
	}{
		"it is copying the log":      {status.Copying, 3, http.StatusServiceUnavailable},
		"it has just finished":       {status.Ready, 0, http.StatusServiceUnavailable},
		"no voter in touch has more": {status.Ready, 3, http.StatusGone},
	} {
		f.self.Store(&status.Node{Self: status.Self{Role: status.Primary}, State: c.state, Oldest: c.oldest})
		_, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: 2})
		assert.Equal(t, c.want, statusOf(err), name)
	}
}
