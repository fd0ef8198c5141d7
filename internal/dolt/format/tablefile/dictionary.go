package tablefile

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Dictionary decodes the zstd chunks of an archive. It is safe for concurrent use, and needs no closing.
type Dictionary struct{ decoder *zstd.Decoder }

// newDictionary reads a dictionary as an archive holds it, itself compressed. No bytes are the empty dictionary.
func newDictionary(raw []byte) (*Dictionary, error) {
	limit := zstd.WithDecoderMaxMemory(chunk.MaxSize)
	decoder, err := zstd.NewReader(nil, limit)
	if err == nil && len(raw) > 0 {
		if raw, err = decoder.DecodeAll(raw, nil); err == nil {
			decoder, err = zstd.NewReader(nil, limit, zstd.WithDecoderDicts(raw))
		}
	}
	if err != nil {
		return nil, malformed("a compression dictionary: %v", err)
	}
	return &Dictionary{decoder}, nil
}

// Decode reads a chunk that was compressed with d.
func (d *Dictionary) Decode(addr chunk.Addr, frame []byte) (Record, error) {
	data, err := d.decoder.DecodeAll(frame, nil)
	if err != nil {
		return Record{}, malformed("chunk %s: %v", addr, err)
	}
	return verify(addr, data, chunk.Pack(data))
}

// maxDictionaries bounds how many are held decoded. Dolt writes one, or one for each table.
const maxDictionaries = 64

// Dictionaries keeps decoded dictionaries by where they lie. The zero value is ready, and it is safe for concurrent
// use.
type Dictionaries[Place comparable] struct {
	mu      sync.Mutex
	decoded map[Place]*Dictionary
}

// At returns the dictionary at a place, and calls read for its bytes only if it is not kept.
func (ds *Dictionaries[Place]) At(place Place, read func() ([]byte, error)) (*Dictionary, error) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if d := ds.decoded[place]; d != nil {
		return d, nil
	}
	raw, err := read()
	if err != nil {
		return nil, err
	}
	if ds.decoded == nil || len(ds.decoded) == maxDictionaries {
		ds.decoded = make(map[Place]*Dictionary)
	}
	ds.decoded[place], err = newDictionary(raw)
	return ds.decoded[place], err
}
