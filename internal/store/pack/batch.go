package pack

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/store/files"
)

// A batch carries records from one store to another, in the form that packs have. So the receiver can write it to a
// pack as it comes, and only the table is waste there.
//
//	batch  count (length*2+is-delta)... record...

// MaxBatchRecords bounds the records of a batch.
const MaxBatchRecords = 4096

// AppendTable begins a batch of records with the lengths and forms of places.
func AppendTable(dst []byte, places []Location) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(places)))
	for _, at := range places {
		word := 2 * uint64(at.Length)
		if at.IsDelta {
			word++
		}
		dst = binary.AppendUvarint(dst, word)
	}
	return dst
}

// ReadTable returns the places of the records of a batch, with offsets from its start. Each is long enough for Split.
func ReadTable(batch []byte) ([]Location, error) {
	r := codec.NewReader(batch)
	count := r.Uvarint()
	if count == 0 || count > MaxBatchRecords {
		return nil, codec.ErrMalformed
	}
	places := make([]Location, count)
	var size uint64
	for i := range places {
		word := r.Uvarint()
		places[i] = Location{Offset: uint32(size), Length: uint32(word / 2), IsDelta: word%2 == 1}
		if word/2 > uint64(len(batch)) || int(word/2) <= baseSize(places[i])+checksumSize {
			return nil, codec.ErrMalformed
		}
		size += word / 2
	}
	if size != uint64(r.Len()) {
		return nil, codec.ErrMalformed
	}
	for i := range places {
		places[i].Offset += uint32(len(batch) - r.Len())
	}
	return places, nil
}

func baseSize(at Location) int {
	if at.IsDelta {
		return chunk.AddrSize
	}
	return 0
}

// Split returns the record in the stored bytes of a place, unchecked.
func Split(at Location, stored []byte) Record {
	record := Record{Block: stored[baseSize(at) : len(stored)-checksumSize]}
	copy(record.Base[:], stored[:baseSize(at)])
	return record
}

// IsSound reports whether the stored bytes of a place are a record with the right checksum for a chunk.
func IsSound(addr chunk.Addr, at Location, stored []byte) bool {
	end := len(stored) - checksumSize
	return end > baseSize(at) &&
		binary.LittleEndian.Uint32(stored[end:]) == files.Checksum(seed(addr, at), stored[:end])
}

// Encode appends a record in the form that packs have.
func Encode(dst []byte, addr chunk.Addr, record Record) []byte {
	start, at := len(dst), Location{IsDelta: record.IsDelta()}
	dst = append(append(dst, record.Base[:baseSize(at)]...), record.Block...)
	return binary.LittleEndian.AppendUint32(dst, files.Checksum(seed(addr, at), dst[start:]))
}
