package follower

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
	"github.com/relaychain/relaychain/internal/store"
)

func TestASignatureProvesOnlyTheEntriesThatItsHashCovers(t *testing.T) {
	t.Parallel()
	signer := reflog.NewSigner([]byte("secret"))
	next := func(head reflog.Head, name string) (arrival, reflog.Head) {
		p := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: name, Target: chunk.Addr{1}}}}
		entry, err := reflog.Next(head, reflogtest.Refs{}, p, time.Unix(1, 0))
		require.NoError(t, err)
		head, err = head.Extend(entry, reflogtest.Refs{})
		require.NoError(t, err)
		return arrival{Record: store.Record{Entry: entry}}, head
	}
	const length = 5
	for forged := -1; forged < length; forged++ {
		var run []arrival
		var head reflog.Head
		for i := range length {
			record, after := next(head, fmt.Sprint("true", i))
			if i == forged {
				record, _ = next(head, "forged")
			} else if i == length-1 {
				signer.Sign(record.Entry)
			}
			run, head = append(run, record), after
		}
		var a authenticity
		a.key.Store(new(signer.Key()))
		a.proveRun(run)
		for i, record := range run {
			require.Equal(t, i > forged, a.knows(a.key.Load(), record.Entry), "entry %d, where %d is forged", i, forged)
		}
	}
}
