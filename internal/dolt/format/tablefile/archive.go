package tablefile

import (
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// An archive of N chunks in S spans, which are numbered from 1:
//
//	spans
//	S × span-end(8)
//	N × address-prefix(8), sorted
//	N × dictionary-span(4) data-span(4)
//	N × address-suffix(12)
//	metadata
//	index-length(8, or 4 before version 3) S(4) N(4) metadata-length(4) unused(192) version(1) magic(7)
const (
	archiveMagic   = "DOLTARC"
	archiveVersion = 3
	// archiveTailSize is the part of the footer that all versions share.
	archiveTailSize = 212
	// ArchiveSuffix ends the name of an archive.
	ArchiveSuffix = ".darc"
)

func readArchiveIndex(s source) (index, error) {
	tail, err := s.read(s.size-archiveTailSize, archiveTailSize)
	if err != nil {
		return index{}, err
	}
	version, footerSize := tail[archiveTailSize-len(archiveMagic)-1], int64(archiveTailSize+4)
	if version > archiveVersion {
		return index{}, fmt.Errorf("%w: an archive has version %d, and this release reads up to %d",
			serial.ErrUnsupported, version, archiveVersion)
	}
	if version == archiveVersion {
		footerSize += 4
	}
	spans, count := int64(binary.BigEndian.Uint32(tail)), int64(binary.BigEndian.Uint32(tail[4:]))
	suffixes := s.size - footerSize - int64(binary.BigEndian.Uint32(tail[8:])) - count*suffixSize
	references := suffixes - count*8
	prefixes := references - count*prefixSize
	spanEnds := prefixes - spans*8
	if spanEnds < 0 {
		return index{}, malformed("an archive of %d bytes claims %d chunks in %d spans", s.size, count, spans)
	}
	span := func(reference []byte) (extent, error) {
		number := int64(binary.BigEndian.Uint32(reference))
		if number == 0 || number > spans {
			return extent{}, malformed("an archive lists span %d of %d", number, spans)
		}
		b, err := s.read(spanEnds+8*max(number-2, 0), 16)
		switch {
		case err != nil:
			return extent{}, err
		case number == 1:
			return extent{0, int64(binary.BigEndian.Uint64(b))}, nil
		}
		return extent{int64(binary.BigEndian.Uint64(b)), int64(binary.BigEndian.Uint64(b[8:]))}, nil
	}
	locate := func(i int) (at location, err error) {
		reference, err := s.read(references+8*int64(i), 8)
		if err != nil {
			return at, err
		}
		if at.data, err = span(reference[4:]); err != nil {
			return at, err
		}
		at.zstd = version == 1
		if binary.BigEndian.Uint32(reference) != 0 {
			at.zstd = true
			if at.dictionary, err = span(reference); err != nil {
				return at, err
			}
		}
		at.suffix, err = s.read(suffixes+int64(i)*suffixSize, suffixSize)
		return at, err
	}
	return index{count: int(count), start: prefixes, stride: prefixSize, locate: locate}, nil
}
