package journal_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// doltsRoot is the last record of a journal that Dolt 2.3.0 wrote.
const doltsRoot = "00000028010104000000006b3ce59b022b8efd4bd71c30405eeb4410979e7764abcb60224dc369ad"

func TestReadsAndWritesDoltsRecord(t *testing.T) {
	data, err := hex.DecodeString(doltsRoot)
	require.NoError(t, err)
	record, size, err := journal.Parse(data)
	require.NoError(t, err)
	require.True(t, record.IsRoot())
	require.Equal(t, len(data), size)
	require.Equal(t, data, record.Append(nil))
	for i := 4; i < len(data); i++ {
		data[i] ^= 1
		_, _, err := journal.Parse(data)
		require.ErrorIs(t, err, journal.ErrDamaged)
		data[i] ^= 1
	}
}

func FuzzParse(f *testing.F) {
	f.Add(journal.Record{Time: 1}.Append(nil))
	f.Add(journal.Record{Payload: []byte("payload")}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second input has a right length and checksum, so that the fuzzer reaches the fields.
		framed := append(binary.BigEndian.AppendUint32(nil, uint32(len(data)+8)), data...)
		framed = binary.BigEndian.AppendUint32(framed, crc32.Checksum(framed, crc32.MakeTable(crc32.Castagnoli)))
		for _, input := range [][]byte{data, framed} {
			record, size, err := journal.Parse(input)
			if err != nil || size == 0 {
				continue
			}
			require.LessOrEqual(t, size, len(input))
			again, _, err := journal.Parse(record.Append(nil))
			require.NoError(t, err)
			require.Equal(t, record.Addr, again.Addr)
			require.Equal(t, record.Payload, again.Payload)
		}
	})
}

// flakyFile is a journal whose writer takes random steps before each request, and sometimes loses power.
type flakyFile struct {
	random *rand.Rand
	data   []byte
	// visible is how much is in the file, and durable how much of that is synced.
	visible, durable int
	// syncing is the root at the end of data, if it is not synced yet.
	syncing *chunk.Addr
	synced  []chunk.Addr
	clock   uint64
	idle    bool
	// padding is how many zeros are written whenever the records pass size, which is that of the file.
	padding, size int
}

func (f *flakyFile) sync() {
	if f.syncing != nil {
		f.synced, f.syncing = append(f.synced, *f.syncing), nil
		f.visible, f.durable = len(f.data), len(f.data)
	}
}

func (f *flakyFile) act() {
	for !f.idle && f.random.IntN(3) > 0 {
		f.clock++
		switch step := f.random.IntN(10); {
		case step == 0:
			f.data, f.visible, f.size, f.syncing = f.data[:f.durable], f.durable, f.durable, nil
		case step < 4:
			f.visible = min(len(f.data), f.visible+f.random.IntN(200))
		case f.syncing != nil:
			f.sync()
		case step < 7:
			f.data = journal.Record{Payload: make([]byte, f.random.IntN(90))}.Append(f.data)
		case step == 7 && f.random.IntN(8) == 0:
			f.data = journal.Record{Payload: bytes.Repeat([]byte{1}, f.random.IntN(200<<10))}.Append(f.data)
		default:
			f.syncing = &chunk.Addr{byte(f.random.IntN(3))} // the same root often comes back
			f.data = journal.Record{Addr: *f.syncing, Time: f.clock}.Append(f.data)
		}
	}
}

func (f *flakyFile) ReadRange(_ context.Context, start, end int64) ([]byte, int64, error) {
	f.act()
	if f.visible > f.size {
		f.size = f.visible + f.padding
	}
	if end > int64(f.size) {
		return nil, 0, journal.ErrReplaced
	}
	data := make([]byte, end-start)
	fill := func(from int) { copy(data[from:], f.data[min(int(start)+from, f.visible):f.visible]) }
	fill(0)
	if f.padding > 0 && !f.idle && f.random.IntN(2) == 0 { // the writer overtakes the reader, and so leaves it a hole
		f.visible = len(f.data)
		fill(f.random.IntN(min(len(data), 400)))
	}
	return data, int64(f.size), nil
}

func (f *flakyFile) Root(ctx context.Context) (chunk.Addr, error) {
	err := f.AwaitSync(ctx)
	return f.synced[len(f.synced)-1], err
}

func (f *flakyFile) AwaitSync(context.Context) error {
	f.act()
	f.sync()
	return nil
}

func TestATailGivesEverySyncedRootOnceAndNoOther(t *testing.T) {
	for seed := range uint64(600) {
		f := &flakyFile{random: rand.New(rand.NewPCG(seed, 1)), padding: []int{0, 150, 4 << 20}[seed%3]}
		f.syncing, f.data = &chunk.Addr{}, journal.Record{}.Append(nil)
		f.sync()
		var last journal.Place
		taken, tail := []chunk.Addr{}, journal.NewTail(f, last)
		for i := range 110 {
			if f.idle = i >= 100; f.idle {
				f.sync()
			}
			roots, err := tail.Next(t.Context(), func(journal.Record) {})
			for _, root := range roots {
				taken, last = append(taken, root.Addr), root.Place
			}
			if err == nil && !tail.More() {
				err = tail.ConfirmEnd(t.Context(), taken[len(taken)-1])
			}
			if err != nil {
				require.ErrorIs(t, err, journal.ErrReplaced, "seed %d", seed)
				tail = journal.NewTail(f, last)
			}
			require.LessOrEqual(t, last.Offset, int64(f.durable), "seed %d", seed)
		}
		require.Equal(t, f.synced, taken, "seed %d", seed)
	}
}

func TestDamageAnywhereIsToldFromTheEnd(t *testing.T) {
	var whole []byte
	for i := range byte(3) {
		whole = journal.Record{Payload: []byte{i}}.Append(whole)
		whole = journal.Record{Addr: chunk.Addr{i + 1}, Time: 1}.Append(whole)
	}
	for _, padding := range []int{0, 4 << 20} {
		for at := range whole {
			flipped, zeroed := bytes.Clone(whole), bytes.Clone(whole)
			flipped[at] ^= 0x10
			clear(zeroed[at:])
			for _, data := range [][]byte{flipped, zeroed} {
				f := &flakyFile{data: data, visible: len(data), padding: padding, idle: true, synced: []chunk.Addr{{3}}}
				tail := journal.NewTail(f, journal.Place{})
				var last chunk.Addr
				for more := true; more; more = tail.More() {
					roots, err := tail.Next(t.Context(), func(journal.Record) {})
					require.NoError(t, err)
					for _, root := range roots {
						last = root.Addr
					}
				}
				require.ErrorIs(t, tail.ConfirmEnd(t.Context(), last), journal.ErrDamaged, "byte %d", at)
			}
		}
	}
}
