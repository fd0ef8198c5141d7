package serial_test

import (
	"encoding/binary"
	"slices"
	"testing"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func sampleChunks(t testing.TB) []chunk.Chunk {
	store := dolttest.Sample(t)
	return dolttest.Reach(t, store, store.Root())
}

// recode decodes a message and encodes it again. It returns nil for a kind without an encoder.
func recode(data []byte) ([]byte, error) {
	switch serial.KindOf(data) {
	case serial.KindStoreRoot:
		refs, err := serial.DecodeStoreRoot(data)
		return serial.EncodeStoreRoot(refs), err
	case serial.KindCommit:
		c, err := serial.DecodeCommit(data)
		return c.Encode(), err
	case serial.KindTag:
		tag, err := serial.DecodeTag(data)
		return tag.Encode(), err
	case serial.KindRootValue:
		value, err := serial.DecodeRootValue(data)
		return value.Encode(), err
	case serial.KindTable:
		table, err := serial.DecodeTable(data)
		return table.Encode(), err
	case serial.KindSchema:
		schema, err := serial.DecodeSchema(data)
		if err != nil {
			return nil, err
		}
		return schema.Encode(), nil
	case serial.KindForeignKeys:
		_, err := serial.DecodeForeignKeys(data)
		return nil, err
	}
	node, err := serial.DecodeNode(data)
	if err != nil {
		return nil, err
	}
	return node.Encode(), nil
}

func TestEncodersWriteDoltsBytes(t *testing.T) {
	kinds := make(map[string]bool)
	for _, c := range sampleChunks(t) {
		require.Equal(t, c.Addr, serial.Format{}.Hash(c.Data))
		again, err := recode(c.Data)
		require.NoError(t, err)
		if kind := serial.KindOf(c.Data); kind != serial.KindForeignKeys {
			require.Equal(t, c.Data, again, "a %s message", kind)
			kinds[kind.String()] = true
		}
	}
	for _, kind := range []string{"STRT", "DCMT", "DTAG", "RTVL", "DTBL", "DSCH", "TUPM", "CMCL", "BLOB"} {
		require.Contains(t, kinds, kind)
	}
}

func TestDecodedFieldsMeanWhatTheSQLSaid(t *testing.T) {
	var places *serial.Schema
	var keys []serial.ForeignKey
	var authors []string
	for _, c := range sampleChunks(t) {
		if schema, err := serial.DecodeSchema(c.Data); err == nil && schema.Comment == "named points" {
			places = schema
		} else if found, err := serial.DecodeForeignKeys(c.Data); err == nil {
			keys = append(keys, found...)
		} else if commit, err := serial.DecodeCommit(c.Data); err == nil {
			authors = append(authors, commit.Author.Email+": "+commit.Message)
		}
	}
	require.Contains(t, authors, "surveyor@example.com: Drop some numbers")
	require.Len(t, keys, 1)
	require.Equal(t, []string{"note_place", "notes", "places"},
		[]string{keys[0].Name, keys[0].Child.Table, keys[0].Parent.Table})
	require.Equal(t, serial.ActionCascade, keys[0].OnDelete)

	id, name, twice := places.Columns[0], places.Columns[1], places.Columns[3]
	require.Equal(t, []uint64{id.Tag}, keys[0].Parent.Tags)
	require.True(t, id.PrimaryKey && id.AutoIncrement && !id.Nullable && twice.Virtual && twice.Generated)
	require.Equal(t, "varchar(60) COLLATE utf8mb4_0900_ai_ci", name.SQLType)
	require.Equal(t, "as on the map", name.Comment)
	require.True(t, places.Indexes[0].Unique && places.Indexes[1].Spatial)
	require.Equal(t, []uint16{1, 0}, places.Indexes[0].KeyColumns)
	require.Equal(t, "above_sea", places.Checks[0].Name)
	require.EqualValues(t, serial.DefaultTargetRowSize, places.TargetRowSize)
}

// message has one number, in the last of its slots.
func message(kind string, slots int, value int64) []byte {
	b := flatbuffers.NewBuilder(0)
	b.StartObject(slots)
	b.PrependInt64Slot(slots-1, value, 0)
	return framed(b, kind)
}

func framed(b *flatbuffers.Builder, kind string) []byte {
	b.FinishWithFileIdentifier(b.EndObject(), []byte(kind))
	return append(binary.BigEndian.AppendUint32(nil, 27<<24|uint32(b.Offset())), b.FinishedBytes()...)
}

// Dolt 2.9.1 lists them in a field that 2.3.0 lacks.
func TestTheAddressesInAConflictsValueAreItsChildren(t *testing.T) {
	base, b := chunk.Addr{1, 2, 3}, flatbuffers.NewBuilder(0)
	values := b.CreateByteVector(append([]byte("value"), base[:]...))
	b.StartVector(2, 1, 2)
	b.PrependUint16(uint16(len("value")))
	positions := b.EndVector(1)
	b.StartObject(10)
	b.PrependUOffsetTSlot(3, values, 0)
	b.PrependUOffsetTSlot(9, positions, 0)
	children, err := serial.Format{}.Children(nil, framed(b, "ARTM"))
	require.NoError(t, err)
	require.Equal(t, []chunk.Addr{base}, children)
}

// Dolt 2.9.1 lists them for a unique index on a whole TEXT column, whose long values are in blobs.
func TestTheAddressesInKeysAreChildren(t *testing.T) {
	blob, b := chunk.Addr{1, 2, 3}, flatbuffers.NewBuilder(0)
	key := append([]byte("key"), blob[:]...)
	keys := b.CreateByteVector(key)
	b.StartVector(2, 1, 2)
	b.PrependUint16(uint16(len("key")))
	positions := b.EndVector(1)
	b.StartObject(12)
	b.PrependUOffsetTSlot(0, keys, 0)
	b.PrependUint64Slot(9, 1, 0)
	b.PrependUOffsetTSlot(11, positions, 0)
	data := framed(b, "TUPM")
	children, err := serial.Format{}.Children(nil, data)
	require.NoError(t, err)
	require.Equal(t, []chunk.Addr{blob}, children)
	node, err := serial.DecodeNode(data)
	require.NoError(t, err)
	require.Equal(t, serial.Node{Kind: serial.KindTupleMap, Total: 1, Keys: key}, node)
}

func TestAnIndexOfDoltgresIsRefusedByName(t *testing.T) {
	b := flatbuffers.NewBuilder(0)
	name := b.CreateString("once")
	b.StartObject(19)
	b.PrependUOffsetTSlot(0, name, 0)
	b.PrependBoolSlot(18, true, false)
	index := b.EndObject()
	b.StartObject(2)
	b.PrependUOffsetTSlot(1, index, 0)
	_, err := serial.DecodeSchema(framed(b, "DSCH"))
	require.ErrorIs(t, err, serial.ErrUnsupported)
	require.ErrorContains(t, err, "index once has an operator class, or NULLS NOT DISTINCT")
}

func TestNewerDataIsRefusedByName(t *testing.T) {
	for complaint, data := range map[string][]byte{
		`unknown kind of message "DGRV"`: message("DGRV", 1, 1),
		`unknown kind of message "DBRV"`: message("DBRV", 1, 1),
		"TUPM message has 13 fields":     message("TUPM", 13, 1),
		"ARTM message has 11 fields":     message("ARTM", 11, 1),
		"DCMT message has 13 fields":     message("DCMT", 13, 1),
		"feature version 8":              message("RTVL", 1, 8),
	} {
		_, err := serial.Format{}.Children(nil, data)
		require.ErrorIs(t, err, serial.ErrUnsupported)
		require.ErrorContains(t, err, complaint)
	}
	_, err := serial.DecodeRootValue(message("RTVL", 1, 8))
	require.ErrorContains(t, err, "feature version 8")
	require.ErrorContains(t, serial.CheckFormat("__LD_1__", "5"), "__LD_1__")
}

func TestChildrenDoesNotAllocate(t *testing.T) {
	chunks, children := sampleChunks(t), make([]chunk.Addr, 0, 4096)
	require.Zero(t, testing.AllocsPerRun(3, func() {
		for _, c := range chunks {
			children, _ = serial.Format{}.Children(children[:0], c.Data)
		}
	}))
}

// small has the shortest message of each kind and level.
func small(t testing.TB) (messages [][]byte) {
	chunks := sampleChunks(t)
	slices.SortStableFunc(chunks, func(a, b chunk.Chunk) int { return len(a.Data) - len(b.Data) })
	seen := make(map[[2]uint32]bool)
	for _, c := range chunks {
		node, _ := serial.DecodeNode(c.Data)
		if class := [2]uint32{uint32(serial.KindOf(c.Data)), uint32(node.Level)}; !seen[class] {
			seen[class], messages = true, append(messages, c.Data)
		}
	}
	return messages
}

// checkAnyBytes demands that what decodes is stable under encoding, and above all that nothing panics.
func checkAnyBytes(t *testing.T, data []byte) {
	_, _ = serial.Format{}.Children(nil, data)
	if once, err := recode(data); err == nil && once != nil {
		twice, err := recode(once)
		require.NoError(t, err)
		require.Equal(t, once, twice)
	}
}

func TestDamagedMessages(t *testing.T) {
	for _, data := range small(t) {
		for i := range min(len(data), 600) {
			for _, value := range []byte{0, 0x7f, 0xff} {
				damaged := slices.Clone(data)
				damaged[i] = value
				checkAnyBytes(t, damaged)
			}
			_, err := serial.Format{}.Children(nil, data[:i])
			require.ErrorIs(t, err, serial.ErrMalformed)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for _, data := range small(f) {
		f.Add(data[4:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checkAnyBytes(t, append(binary.BigEndian.AppendUint32(nil, 27<<24|uint32(len(body))), body...))
	})
}

func BenchmarkChildren(b *testing.B) {
	chunks := sampleChunks(b)
	var children []chunk.Addr
	for i := 0; b.Loop(); i++ {
		children, _ = serial.Format{}.Children(children[:0], chunks[i%len(chunks)].Data)
	}
}
