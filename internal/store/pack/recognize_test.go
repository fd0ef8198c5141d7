package pack

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/files"
)

// patchwork has noise, runs and repeats of all lengths, so that its blocks have every kind of element.
func patchwork(random *rand.Rand, from []byte) []byte {
	data := slices.Clone(from)
	for range 1 + random.IntN(8) {
		piece := make([]byte, 1+random.IntN(1<<random.IntN(19)))
		if kind := random.IntN(3); kind == 0 {
			copy(piece, data)
		} else if kind == 1 {
			for i := range piece {
				piece[i] = byte(random.Uint32())
			}
		}
		data = slices.Insert(data, random.IntN(len(data)+1), piece...)
	}
	return data
}

func TestABlocksEndIsFoundWhateverFollowsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		base, following := patchwork(random, bytes.Repeat([]byte("base"), 4)), patchwork(random, nil)
		data := patchwork(random, base)
		for _, block := range [][]byte{Compress(nil, data), s2.Encode(nil, data)} {
			require.Equal(t, len(block), blockLength(slices.Concat(block, following), false))
			require.Zero(t, blockLength(block[:len(block)-1], false))
		}
		delta := s2.MakeDict(base, nil).Encode(nil, data)
		require.Equal(t, len(delta), blockLength(slices.Concat(delta, following), true))
	}
}

// FuzzRecognize takes any bytes both as the rest of a pack and as the content of a chunk.
func FuzzRecognize(f *testing.F) {
	base := bytes.Repeat([]byte("a base "), 9)
	for _, seed := range [][]byte{
		{1}, base, Compress(nil, base), slices.Concat(make([]byte, chunk.AddrSize), chunk.Diff(base, base[5:])),
		{0x80, 0x80, 0x80, 8, 63 << 2, 0xff, 0xff, 0xff, 0xff}, {9, 0, 0, 7<<2 | 1, 0, 0xff},
	} {
		f.Add(seed)
	}
	recognizer := Recognizer{Format: chunktest.Format{}, Base: func(chunk.Addr) []byte { return base }}
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, at, found := recognizer.Recognize(content); found {
			require.LessOrEqual(t, int(at.Length), len(content))
		}
		if data, err := chunk.Delta(content).Unpack(nil, base); err == nil && len(data) > 0 {
			require.Equal(t, len(content), blockLength(content, true), "the library takes it for one block")
		}
		if len(content) == 0 {
			return
		}
		addr := recognizer.Format.Hash(content)
		for _, isDelta := range []bool{false, true} {
			record := []byte(Compress(nil, content))
			if isDelta {
				record = slices.Concat(addr[:], chunk.Diff(base, content))
			}
			want := Location{Length: uint32(len(record) + checksumSize), IsDelta: isDelta}
			record = binary.LittleEndian.AppendUint32(record, files.Checksum(seed(addr, want), record))
			gotAddr, got, found := recognizer.Recognize(append(record, content...))
			require.True(t, found)
			require.Equal(t, addr, gotAddr)
			require.Equal(t, want, got)
			_, _, found = recognizer.Recognize(record[:len(record)-1])
			require.False(t, found)
		}
	})
}
