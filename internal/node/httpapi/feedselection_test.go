package httpapi_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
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
