package serial_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestOneReaderKnowsEachEndingOfACommit(t *testing.T) {
	landmark := serial.Landmark{Height: 7, Addr: chunk.Addr{9}}
	named, unnamed := "\x07\x00\x00\x00\x00\x00\x00\x00"+string(landmark.Addr[:]), string(make([]byte, 8+chunk.AddrSize))
	for ending, want := range map[string]serial.Commit{
		"":               {},
		named + "RCL1":   {Landmark: landmark},
		unnamed + "RCL1": {Mark: serial.Own},
		unnamed + "RCM1": {Mark: serial.OwnMerge},
		"\x03\x01\x00\x00\x02" + unnamed[5:] + "RCN1":       {Mark: serial.Noted, Notes: serial.Notes{Bytes: 259, Revert: serial.Redoes}},
		"\x05\x00\x00\x00\x00\x00\x00\x00" + named + "RCL2": {Landmark: landmark, Latest: time.UnixMilli(5).UTC()},
	} {
		signer := serial.Signer{Name: "ann", Time: time.UnixMilli(3).UTC()}
		want.Root, want.Height, want.Author, want.Committer = chunk.Addr{1}, 8, signer, signer
		data := want.Encode()
		ending = string(want.Root[:]) + ending
		require.Equal(t, ending, string(data[len(data)-len(ending):]))
		got, err := serial.DecodeCommit(data)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
