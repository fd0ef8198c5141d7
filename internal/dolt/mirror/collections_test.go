package mirror_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
)

// collectAtRequest has the server commit and collect before it answers its nth request from now. That also makes
// worthless the URLs that it has given.
func (d *fakeDolt) collectAtRequest(n int64) (happened func() bool) {
	var requests atomic.Int64
	d.BeforeAnswer.Store(new(func(*http.Request) {
		if requests.Add(1) == n {
			d.Set(targets{draft: d.NewCommit("during the command")})
			d.Collect()
			d.Starts.Add(1)
		}
	}))
	return func() bool { return requests.Load() >= n }
}

func TestACommandOutlastsACollectionAtAnyOfItsRequests(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ follow, again bool }{
		"a single copy": {}, "a first --follow": {follow: true}, "--follow again": {follow: true, again: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for n, collected := int64(1), true; collected; n++ {
				d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
				v.leader.Store(nil) // so that only the command asks the source
				if c.again {
					v.insist(d.URL(), true)
					v.await(mirror.OnLeader, "")
				}
				before := d.NewCommit("before the command")
				d.Set(targets{topic: before})
				happened := d.collectAtRequest(n)
				_, err := v.copy(d.URL(), c.follow)
				require.NoError(t, err, "at request %d", n)
				require.Equal(t, before, refsOf(t, v)[topic], "at request %d", n)
				collected = happened()
			}
		})
	}
}
