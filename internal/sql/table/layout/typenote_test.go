package layout

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

func layoutOfColumn(t *testing.T, sqlType, comment string) *Layout {
	typ, err := parseType(sqlType)
	require.NoError(t, err)
	column := serial.Column{Name: "c", SQLType: sqlType, Comment: comment, Tag: 7, Encoding: uint8(encodings[typ.Type()])}
	l, err := (&Definition{Columns: []serial.Column{column}, Collation: serial.DefaultCollation}).Build()
	require.NoError(t, err)
	return l
}

// reprinted gives a stored schema another type for its column and leaves the rest, as Dolt does.
func reprinted(t *testing.T, stored []byte, sqlType string) *Layout {
	message, err := serial.DecodeSchema(stored)
	require.NoError(t, err)
	message.Columns[0].SQLType = sqlType
	l, err := Parse(message.Encode())
	require.NoError(t, err)
	return l
}

func TestATypeOutlastsDoltsPrintingOfIt(t *testing.T) {
	for declared, printed := range map[string]string{
		"decimal(8,2) unsigned": "decimal(8,2)", "double(8,2)": "double", "float(5,1) unsigned": "float",
		"double unsigned": "double", "time": "time(6)", "time(6)": "time(6)", "double": "double", "int": "int",
	} {
		for _, comment := range []string{
			"", " ", "net ", "[RelayChain type: ", "[RelayChain type: double(3,1)]", "a [RelayChain type: time]",
			"[RelayChain type: int]",
		} {
			made := layoutOfColumn(t, declared, comment)
			for _, l := range []*Layout{made, reprinted(t, made.Bytes, printed)} {
				assert.Equal(t, declared, l.Columns[0].Codec.Type.String()+string(l.Columns[0].Bounds))
				assert.Equal(t, comment, l.Columns[0].Comment, declared)
				assert.Equal(t, made.ID, l.ID, declared)
			}
		}
	}
}

func TestATypeThatDoltPrintsAlikeIsStoredWithoutANote(t *testing.T) {
	for _, declared := range []string{"decimal(8,2)", "double", "float", "time(6)", "int unsigned"} {
		l := layoutOfColumn(t, declared, "net")
		assert.Equal(t, l.Message.Encode(), l.Bytes, declared)
	}
}

func TestANoteOfAnotherTypeIsOnlyAComment(t *testing.T) {
	l := reprinted(t, layoutOfColumn(t, "decimal(8,2) unsigned", "").Bytes, "decimal(10,2)")
	assert.Empty(t, l.Columns[0].Bounds)
	assert.Equal(t, "[RelayChain type: decimal(8,2) unsigned]", l.Columns[0].Comment)
}

func TestATimeOfAnEarlierReleaseIsTheSameColumn(t *testing.T) {
	today := layoutOfColumn(t, "time", "")
	earlier, err := Parse(today.Message.Encode())
	require.NoError(t, err)
	require.Equal(t, today.ID, earlier.ID)
	rebuilt, err := earlier.Definition().Build()
	require.NoError(t, err)
	require.Equal(t, today.Bytes, rebuilt.Bytes, "any ALTER TABLE adds the note")

	loaded, err := ParseStored(earlier.Bytes)
	require.NoError(t, err)
	require.Equal(t, today.Bytes, loaded.Bytes, "and so does any write")
	require.Equal(t, "time", reprinted(t, loaded.Bytes, "time(6)").Columns[0].SQLType)
}
