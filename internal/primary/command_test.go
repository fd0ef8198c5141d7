package primary

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func sampleWrite() *write {
	return &write{
		Proposal: &reflog.Proposal{
			Request: reflog.RequestID{1, 2}, Database: "db\xff", Scope: reflog.AnyDatabase, NoTombstoneSince: 9,
			Mirror: "source", Locks: 6,
			Fencing: reflog.Fencing{Ticket: reflog.Ticket{Voter: "p1", Run: 2, Number: 3}, Tenure: 4},
			Updates: []reflog.Update{
				{
					Name: "a", Expect: reflog.State{
						Incarnation: 3, Target: chunk.Addr{4},
					}, Target: chunk.Addr{5}, Force: true,
				}, {Name: "b"},
			},
			Guards: []reflog.Guard{{Name: "c", Incarnation: 7}},
		},
		bundle: []byte("bundle"), shippedBytes: 99,
	}
}

func TestAWriteSurvivesEncoding(t *testing.T) {
	decoded, err := decodeWrite(sampleWrite().encode())
	require.NoError(t, err)
	require.Equal(t, sampleWrite(), decoded)
}

func FuzzCommand(f *testing.F) {
	f.Add(sampleWrite().encode())
	forget, err := (&order{Forget: "r1"}).encode()
	require.NoError(f, err)
	f.Add(forget)
	f.Fuzz(func(t *testing.T, data []byte) {
		if hasFencing(data) {
			data = slices.Clone(data)
			binary.LittleEndian.PutUint64(data[checksumAt:], checksumOf(data))
		}
		if !isWrite(data) {
			if o, err := decodeOrder(data); err == nil {
				_, err = o.encode()
				require.NoError(t, err)
			}
		} else if w, err := decodeWrite(data); err == nil {
			again, err := decodeWrite(w.encode())
			require.NoError(t, err)
			w.time, w.term = again.time, again.term // only earlier releases wrote these
			require.Equal(t, w, again)
		}
	})
}
