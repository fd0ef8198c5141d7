package consensus

import pb "go.etcd.io/raft/v3/raftpb"

const (
	// Both make an allocation of over 32 kB, to which Go gives pages of its own.
	slabEntries = 512
	slabBytes   = 64 << 10
	// A larger entry stays where it is: one live entry keeps the data of its whole slab in memory.
	maxSlabData = 2 << 10
)

// slab packs the small entries that the log keeps. As they arrive, each is several objects, and a long log of those
// is strewn over pages that stay in use after it has gone.
type slab struct {
	entries []flatEntry
	data    []byte
}

// flatEntry is an entry with room for the fields that it points to.
type flatEntry struct {
	entry       pb.Entry
	term, index uint64
	kind        pb.EntryType
}

// pack returns an entry equal to e.
func (s *slab) pack(e *pb.Entry) *pb.Entry {
	n := len(e.Data)
	if n == 0 || n > maxSlabData {
		return e
	}
	if len(s.entries) == 0 {
		s.entries = make([]flatEntry, slabEntries)
	}
	if len(s.data) < n {
		s.data = make([]byte, slabBytes)
	}
	f, data := &s.entries[0], s.data[:n:n]
	s.entries, s.data = s.entries[1:], s.data[n:]
	copy(data, e.Data)
	f.term, f.index, f.kind = e.GetTerm(), e.GetIndex(), e.GetType()
	f.entry.Term, f.entry.Index, f.entry.Data = &f.term, &f.index, data
	if e.Type != nil {
		f.entry.Type = &f.kind
	}
	return &f.entry
}
