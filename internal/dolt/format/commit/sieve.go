package commit

import (
	"context"
	"encoding/binary"
	"iter"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Digest sums up the part of a root value that a reader of history cares about. It gives zero if it cannot tell.
// It is called on several goroutines.
type Digest func(ctx context.Context, source tree.Source, root chunk.Addr) chunk.Addr

// Sieve walks history and finds the commits that leave a Digest alone. A commit names only its parents, but the head's
// closure lists all, so they are read and digested ahead of the walk, on all idle cores.
type Sieve struct {
	source tree.Source
	digest Digest
	// next is at the highest ancestor that has not been read ahead.
	next *tree.Cursor
	// batch was read last, and earlier before it. A commit that is in neither is read when it is wanted.
	batch, earlier map[chunk.Addr]digested
	singly         parentLoader
}

type digested struct {
	commit *Commit
	digest chunk.Addr
}

// Each batch is twice the last, since many walks end early.
const smallestBatch, largestBatch = 4, 8192

// longestKept bounds the memory of a batch. A commit with longer texts is read again.
const longestKept = 4 << 10

// NewSieve is for one walk.
func NewSieve(source tree.Source, digest Digest) *Sieve {
	return &Sieve{source: source, digest: digest, singly: parentLoader{source: source}}
}

// Log is the function of that name.
func (s *Sieve) Log(ctx context.Context, head *Commit) iter.Seq2[*Commit, error] {
	// Nothing but speed depends on the closure, so the walk goes on without one that is far away or cannot be read.
	if chunk.Cold(s.source.Chunks) == nil {
		if closure, err := head.ancestors(ctx, s.source); err == nil {
			if last, err := closure.Last(ctx); err == nil {
				s.next = last
			}
		}
	}
	return walk(ctx, s.source, []*Commit{head}, nil, stay, s)
}

// IsIdle reports whether a commit is known to have the digest of each of its parents.
func (s *Sieve) IsIdle(ctx context.Context, c *Commit) bool {
	own := s.digestOf(ctx, c.Addr)
	for _, parent := range c.Parents {
		if own.IsZero() || s.digestOf(ctx, parent) != own {
			return false
		}
	}
	return len(c.Parents) > 0
}

func (s *Sieve) digestOf(ctx context.Context, addr chunk.Addr) chunk.Addr {
	if known := s.find(addr); known.commit != nil {
		return known.digest
	}
	return s.read(ctx, s.source, addr).digest
}

func (s *Sieve) find(addr chunk.Addr) digested {
	if known, found := s.batch[addr]; found {
		return known
	}
	return s.earlier[addr]
}

// read gives nothing for a commit that is unreadable, or may be on another node. The walk then meets it by itself.
func (s *Sieve) read(ctx context.Context, source tree.Source, addr chunk.Addr) digested {
	if chunk.Cold(source.Chunks) == nil {
		if c, err := Load(ctx, source, addr); err == nil {
			return digested{c, s.digest(ctx, source, c.Root)}
		}
	}
	return digested{}
}

func (s *Sieve) load(ctx context.Context, child *Commit, addr chunk.Addr, others frontier) (*Commit, error) {
	if known := s.find(addr); known.commit != nil {
		// The digests of its parents will be wanted before those are loaded.
		return known.commit, s.readAheadOf(ctx, known.commit)
	}
	if err := s.readAheadOf(ctx, child); err != nil {
		return nil, err
	}
	return s.singly.load(ctx, child, addr, others)
}

// readAheadOf reads a batch, unless the last has reached well below a commit.
func (s *Sieve) readAheadOf(ctx context.Context, c *Commit) error {
	if s.next == nil || !s.next.Valid() || binary.LittleEndian.Uint64(s.next.Key())+1 < c.Height ||
		chunk.Cold(s.source.Chunks) != nil {
		return nil
	}
	addrs := make([]chunk.Addr, 0, min(max(2*len(s.batch), smallestBatch), largestBatch))
	for s.next != nil && s.next.Valid() && len(addrs) < cap(addrs) {
		if addrs = append(addrs, addrInKey(s.next.Key())); s.next.Prev(ctx) != nil {
			s.next = nil
		}
	}
	const worthACore = 64
	read := make([]digested, len(addrs))
	err := parallel.InShares(len(addrs), worthACore, func(first, end int) (err error) {
		source := s.source
		source.Scratch = new(tree.Scratch)
		for i := first; i < end && err == nil; i++ {
			if d := s.read(ctx, source, addrs[i]); d.commit != nil && d.commit.textBytes() <= longestKept {
				read[i] = d
			}
			source.Scratch.Reset()
			err = turns.SmallStep(ctx)
		}
		return err
	})
	s.earlier, s.batch = s.batch, make(map[chunk.Addr]digested, len(addrs))
	for i, addr := range addrs {
		s.batch[addr] = read[i]
	}
	return err
}

func (c *Commit) textBytes() int {
	return len(c.Message) + len(c.Signature) +
		len(c.Author.Name) + len(c.Author.Email) + len(c.Committer.Name) + len(c.Committer.Email)
}
