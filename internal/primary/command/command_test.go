package command

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func sampleWrite() *Write {
	return &Write{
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
			Guards: []reflog.Guard{{Name: "c", Incarnation: 7}, {Name: "d", Incarnation: 8, Reaches: chunk.Addr{9}}},
		},
		Bundle: []byte("bundle"), ShippedBytes: 99, ReachedAt: 300,
	}
}

func TestAWriteSurvivesEncoding(t *testing.T) {
	decoded, err := DecodeWrite(sampleWrite().Encode())
	require.NoError(t, err)
	require.Equal(t, sampleWrite(), decoded)
}

func TestWhatACheckRestsOnSurvivesEncoding(t *testing.T) {
	for _, watches := range [][]reflog.Watch{nil, {{Name: "a"}}, {{Name: "a"}, {Database: "other", Name: "b", Digest: reflog.Digest{1, 2}}}} {
		for _, at := range []reflog.Position{0, 77} {
			w := sampleWrite()
			w.Watches, w.CheckedAt = watches, at
			decoded, err := DecodeWrite(w.Encode())
			require.NoError(t, err)
			require.Equal(t, w, decoded)
		}
	}
}

func TestAMergeInTheRaftLogOfAnEarlierBuildIsRead(t *testing.T) {
	logged, err := hex.DecodeString("63000000000000000000000000000000001c969237051ffb950270310200000000000000030406630102000000000000" +
		"0000000000000000036462ff020906736f7572636502016103040000000000000000000000000000000000000005000000000000000000000000" +
		"00000000000000010162000000000000000000000000000000000000000000000000000000000000000000000000000000000000020163070000" +
		"00000000000000000000000000000000000001640809000000000000000000000000000000000000000662756e646c65")
	require.NoError(t, err)
	want := sampleWrite()
	want.ReachedAt = 0
	decoded, err := DecodeWrite(logged)
	require.NoError(t, err)
	require.Equal(t, want, decoded)
}

func FuzzCommand(f *testing.F) {
	f.Add(sampleWrite().Encode())
	forget, err := (&Order{Forget: "r1"}).Encode()
	require.NoError(f, err)
	f.Add(forget)
	f.Fuzz(func(t *testing.T, data []byte) {
		if HasFencing(data) {
			data = slices.Clone(data)
			binary.LittleEndian.PutUint64(data[checksumAt:], checksumOf(data))
		}
		if !IsWrite(data) {
			if o, err := DecodeOrder(data); err == nil {
				_, err = o.Encode()
				require.NoError(t, err)
			}
		} else if w, err := DecodeWrite(data); err == nil {
			again, err := DecodeWrite(w.Encode())
			require.NoError(t, err)
			w.Time, w.Term = again.Time, again.Term // only earlier releases wrote these
			require.Equal(t, w, again)
		}
	})
}
