package peer

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x01hi\x03\x00\x00\x00\x00bad"))
	f.Add([]byte("\x02\x00\x00\x00\x00\x00\x80"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		c := &Conn{Limit: 1000, reader: bufio.NewReader(bytes.NewReader(stream))}
		for kind, body, err := c.Receive(); err == nil; kind, body, err = c.ReceiveInto(body) {
			require.LessOrEqual(t, len(body), c.Limit)
			require.Equal(t, Kind(stream[headerSize-1]), kind)
			require.True(t, bytes.HasPrefix(stream[headerSize:], body))
			stream = stream[headerSize+len(body):]
		}
	})
}
