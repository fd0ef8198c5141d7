package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// crowdedAddr has few prefixes, so that buckets overflow, also past the last home.
func crowdedAddr(n int) (addr chunk.Addr) {
	addr[0] = [...]byte{0, 0x80, 0xff}[n%3]
	binary.LittleEndian.PutUint32(addr[8:], uint32(n))
	addr[19] = byte(n % 5)
	return addr
}

func TestRunsAgreeWithAMap(t *testing.T) {
	const universe = 300
	rapid.Check(t, func(t *rapid.T) {
		dir, err := files.Lock(disktest.Memory(), "/d")
		require.NoError(t, err)
		want := map[chunk.Addr]Entry{}
		var runs []*Run
		oneRun := rapid.SliceOfN(rapid.IntRange(0, universe), 0, 200)
		for _, numbers := range rapid.SliceOfN(oneRun, 1, 4).Draw(t, "runs") {
			var entries []Entry
			for i, n := range numbers {
				at := pack.Location{Pack: uint32(len(runs)), Offset: uint32(i), Length: lengthMask - uint32(n)}
				want[crowdedAddr(n)] = Entry{Addr: crowdedAddr(n), Location: at, Leaf: i%2 == 0, Mended: i%3 == 0}
				entries = append(entries, want[crowdedAddr(n)])
			}
			run, err := WriteUnsorted(t.Context(), dir, entries)
			require.NoError(t, err)
			runs = append(runs, run)
		}
		merged, err := Merge(t.Context(), dir, runs)
		require.NoError(t, err)
		require.Len(t, want, int(merged.Count))
		var previous []byte
		for entry, err := range merged.All() {
			require.NoError(t, err)
			require.Negative(t, bytes.Compare(previous, entry.Addr[:]))
			previous = entry.Addr[:]
		}
		var asked, absent []chunk.Addr
		for n := range universe {
			asked = append(asked, crowdedAddr(n))
			if want[crowdedAddr(n)] == (Entry{}) {
				absent = append(absent, crowdedAddr(n))
			}
			for trust, searched := range map[Trust][]*Run{Quick: runs, Checked: {merged}} {
				entry, _, err := Find(searched, nil, crowdedAddr(n), trust)
				require.NoError(t, err)
				require.Equal(t, want[crowdedAddr(n)], entry)
			}
		}
		unfound, err := Unfound(runs, nil, asked)
		require.NoError(t, err)
		require.True(t, slices.Equal(absent, unfound))
	})
}

func TestCopyOfMapIsASnapshot(t *testing.T) {
	var m Map[int]
	var snapshots []Map[int]
	for n := range 100 {
		snapshots = append(snapshots, m)
		m.Add(crowdedAddr(n%50), n)
	}
	for added, snapshot := range snapshots {
		for n := range 50 {
			value, found := snapshot.Get(crowdedAddr(n))
			require.Equal(t, n < added, found)
			if n+50 < added {
				require.Equal(t, n+50, value)
			} else if found {
				require.Equal(t, n, value)
			}
		}
	}
}
