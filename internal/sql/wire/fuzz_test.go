package wire

import (
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"
)

func FuzzClientPackets(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x00\x00\x01\x0c\x00\x0b\x00\x04\xe4\x07\x01\x02\x00"), uint8(2))
	f.Add([]byte("\x00\x01\x00\x00\x00\x00\x01\xfd\x00\xfe\xff\xff\xff\xff\xff\xff\xff\xff"), uint8(1))
	f.Fuzz(func(t *testing.T, packet []byte, count uint8) {
		p, parameters := NewParser(packet), Parameters{Count: int(count)}
		if values, _, err := parameters.Bind(&p); err == nil {
			require.Len(t, values, int(count))
		}
		p = NewParser(packet)
		_, _ = ParseChangeUser(&p)
		_, _ = (&Conn{Capabilities: serverCapabilities}).parseLogin(NewParser(packet))
		new(payload).binaryValue(sqltypes.Datetime, packet)
		new(payload).binaryValue(sqltypes.Time, packet)
	})
}
