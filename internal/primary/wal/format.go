package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// A segment is a header, frames, and then whatever the file held before. Fixed numbers are little-endian:
//
//	header: "RCRAFT" version(2) salt(8) crc(4)
//	frame:  salt(8) crc(4) length(4) sequence(8) record
//	record: group(8) flags term vote commit count [first-index] (term type data)...   as uvarints
//
// The salt is random for each use of a file, so nothing that the file held before, and no user's data, can pass for a
// frame. Each frame is synced before the next is written, so a bad frame with a good one after it is damage, while a
// bad last one is a write that was never acknowledged. Sequence numbers are dense across segments.
const (
	magic       = "RCRAFT"
	version     = 1
	headerSize  = len(magic) + 2 + saltSize + 4
	saltSize    = 8
	frameHeader = saltSize + 4 + 4 + 8

	flagSound = 1
	flagReset = 2
)

type salt [saltSize]byte

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

func appendHeader(dst []byte, s salt) []byte {
	start := len(dst)
	dst = append(binary.LittleEndian.AppendUint16(append(dst, magic...), version), s[:]...)
	return binary.LittleEndian.AppendUint32(dst, checksum(dst[start:]))
}

func parseHeader(data []byte) (salt, error) {
	if len(data) < headerSize || checksum(data[:headerSize-4]) != binary.LittleEndian.Uint32(data[headerSize-4:]) {
		return salt{}, fmt.Errorf("%w: bad header", ErrDamaged)
	}
	if got := binary.LittleEndian.Uint16(data[len(magic):]); got != version {
		return salt{}, fmt.Errorf("format version %d, and this release reads %d", got, version)
	}
	return salt(data[len(magic)+2:]), nil
}

func appendFrame(dst []byte, s salt, sequence uint64, r consensus.Record) []byte {
	start := len(dst)
	dst = slices.Grow(dst, frameBound(r)) // a backlog that grew by steps would take five times its size
	dst = binary.LittleEndian.AppendUint64(append(dst, s[:]...), 0)
	dst = appendRecord(binary.LittleEndian.AppendUint64(dst, sequence), r)
	frame := dst[start:]
	binary.LittleEndian.PutUint32(frame[saltSize+4:], uint32(len(frame)-frameHeader))
	binary.LittleEndian.PutUint32(frame[saltSize:], checksum(frame[saltSize+4:]))
	return dst
}

// frameBound is at least the size of a record's frame.
func frameBound(r consensus.Record) int {
	size := frameHeader + 8 + 6*binary.MaxVarintLen64
	for _, e := range r.Entries {
		size += 3*binary.MaxVarintLen64 + len(e.Data)
	}
	return size
}

// parseFrame returns the frame at the start of data, or false.
func parseFrame(data []byte, s salt) (sequence uint64, record []byte, ok bool) {
	if len(data) < frameHeader || salt(data) != s {
		return 0, nil, false
	}
	end := uint64(frameHeader) + uint64(binary.LittleEndian.Uint32(data[saltSize+4:]))
	if end > uint64(len(data)) || checksum(data[saltSize+4:end]) != binary.LittleEndian.Uint32(data[saltSize:]) {
		return 0, nil, false
	}
	return binary.LittleEndian.Uint64(data[saltSize+8:]), data[frameHeader:end], true
}

// findFrame returns the offset of the first sound frame in data.
func findFrame(data []byte, s salt) (offset int, found bool) {
	for ; ; offset++ {
		at := bytes.Index(data[offset:], s[:])
		if at < 0 {
			return 0, false
		}
		offset += at
		if _, _, ok := parseFrame(data[offset:], s); ok {
			return offset, true
		}
	}
}

func appendRecord(dst []byte, r consensus.Record) []byte {
	var flags uint64
	if r.Sound {
		flags |= flagSound
	}
	if r.Reset {
		flags |= flagReset
	}
	dst = binary.LittleEndian.AppendUint64(dst, r.Group)
	for _, n := range []uint64{flags, r.Term, r.Vote, r.Commit, uint64(len(r.Entries))} {
		dst = binary.AppendUvarint(dst, n)
	}
	for i, e := range r.Entries {
		if i == 0 {
			dst = binary.AppendUvarint(dst, e.GetIndex())
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, e.GetTerm()), uint64(e.GetType()))
		dst = codec.AppendBytes(dst, e.Data)
	}
	return dst
}

// parseRecord keeps no part of data.
func parseRecord(data []byte) (record consensus.Record, err error) {
	r := codec.NewReader(data)
	record.Group = r.Uint64()
	flags := r.Uvarint()
	record.Sound, record.Reset = flags&flagSound != 0, flags&flagReset != 0
	record.Term, record.Vote, record.Commit = r.Uvarint(), r.Uvarint(), r.Uvarint()
	var first uint64
	for i := range uint64(r.Count(3)) {
		if i == 0 {
			first = r.Uvarint()
		}
		record.Entries = append(record.Entries, &pb.Entry{
			Index: new(first + i), Term: new(r.Uvarint()), Type: new(pb.EntryType(r.Uvarint())),
			Data: bytes.Clone(r.Bytes()),
		})
	}
	return record, r.Close()
}
