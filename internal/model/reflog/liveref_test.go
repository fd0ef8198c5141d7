package reflog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func FuzzReadLiveRef(f *testing.F) {
	f.Add(reflog.LiveRef{
		Ref: reflog.Ref{Database: "db", Name: "b"}, State: reflog.State{Incarnation: 1, Target: first},
	}.Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for r, refs := codec.NewReader(frame), 1; r.More(); refs++ {
			require.LessOrEqual(t, refs, len(frame), "the reader is stuck")
			live := reflog.ReadLiveRef(r)
			require.Equal(t, live, reflog.ReadLiveRef(codec.NewReader(live.Append(nil))))
		}
	})
}
