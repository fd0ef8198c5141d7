package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/codec"
	"github.com/relaychain/relaychain/internal/ledger"
)

func FuzzReadLiveRef(f *testing.F) {
	f.Add(ledger.LiveRef{Ref: ledger.Ref{Database: "db", Name: "b"}, State: ledger.State{Incarnation: 1, Target: first}}.Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for r, refs := codec.NewReader(frame), 1; r.More(); refs++ {
			require.LessOrEqual(t, refs, len(frame), "the reader is stuck")
			live := ledger.ReadLiveRef(r)
			require.Equal(t, live, ledger.ReadLiveRef(codec.NewReader(live.Append(nil))))
		}
	})
}
