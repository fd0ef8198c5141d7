package bundle

import (
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// IsInline reports whether a bundle carries all its chunks itself, and refers to no shipment. It unpacks nothing.
func IsInline(bundle []byte) bool {
	r := codec.NewReader(bundle[min(len(bundle), 1):]) // without the version
	for r.More() {
		switch r.Byte() {
		case whole:
		case delta:
			var base chunk.Addr
			r.Fill(base[:])
		default:
			return false
		}
		r.Bytes()
	}
	return true
}
