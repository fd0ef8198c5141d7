package chunk_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func randomAddrs(n int) []chunk.Addr {
	random, addrs := rand.NewChaCha8([32]byte{}), make([]chunk.Addr, n)
	for i := range addrs {
		_, _ = random.Read(addrs[i][:])
	}
	return addrs
}

func TestAddrsReadBackFromText(t *testing.T) {
	for _, addr := range randomAddrs(100) {
		parsed, err := chunk.ParseAddr(addr.String())
		require.NoError(t, err)
		require.Equal(t, addr, parsed)
		for _, bad := range []string{addr.String()[1:], addr.String() + "\n", "w" + addr.String()[1:]} {
			_, err = chunk.ParseAddr(bad)
			require.Error(t, err)
		}
	}
}

func TestARepeatFilterDropsOnlyRepeats(t *testing.T) {
	addrs := randomAddrs(10_000)
	for _, size := range []uint64{0, 100, 10_000} {
		require.Equal(t, addrs, chunk.NewRepeatFilter(size).DropRepeats(slices.Clone(addrs)))
	}
	filter := chunk.NewRepeatFilter(10_000)
	filter.DropRepeats(slices.Clone(addrs))
	require.Less(t, len(filter.DropRepeats(addrs)), 3_000)
}

func TestUnpackRefusesASwollenChunkUnread(t *testing.T) {
	_, err := chunk.Packed(binary.AppendUvarint(nil, chunk.MaxSize+1)).Unpack(nil)
	require.ErrorContains(t, err, "over the limit")
}
