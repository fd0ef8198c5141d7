package primary

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxRecordBundle is the longest stream that travels in its entry's record. With an ordinary entry it is within
// protocol.MaxSmallRecord, so it takes every feed, and no later entry waits long behind it.
const maxRecordBundle = 14 << 10

// Later writes wait in the Raft log behind a command. So if a voter is in another region, which a round trip of
// farVoter shows, a command has at most maxFarCarried: 20 ms at 100 Mbit/s.
const (
	farVoter      = 10 * time.Millisecond
	maxFarCarried = 256 << 10
)

// mayCarry reports whether a stream may travel in a command. Any other must go ahead of it.
func (g *Group) mayCarry(stream *bundle.Stream) bool {
	return stream.IsShort && g.fitsCommand(int64(stream.Bytes))
}

func (g *Group) fitsCommand(bytes int64) bool {
	isFar := func(name string) bool { return g.links.roundTrip(name) >= farVoter }
	return bytes <= maxFarCarried || bytes <= bundle.ShortBytes && !slices.ContainsFunc(g.standing().others(), isFar)
}

// checkUpgraded refuses a shipment while a voter runs an earlier release, whose reports have no clock. That voter could
// not take the write, and would hold up those after it.
func (g *Group) checkUpgraded() error {
	for _, name := range g.standing().others() {
		if report, known := g.rooms.of(name); known && report.Clock == 0 {
			return fmt.Errorf("%w: a commit of over %d KiB needs %s to be upgraded first",
				repo.ErrUnavailable, maxRecordBundle>>10, name)
		}
	}
	return nil
}

// carried is a short shipment, which goes from voter to voter in the command of its write. The Raft log makes it
// durable, so the write is confirmed after one round of syncs. Each voter sends it down the tree as soon as it sees
// the command, and the entry's record only refers to it.
type carried struct {
	bundle.Reference
	// pending says that it may build on a write that had no entry yet.
	pending bool
	parts   [][]byte
}

func newReference(after reflog.Position) bundle.Reference {
	return bundle.Reference{ID: rand.Uint64() | 1<<63, After: after}
}

// load gives the write the chunks of a short stream, whose bases existed at a position unless it is pending.
func (w *write) load(stream *bundle.Stream, after reflog.Position, pending bool) {
	w.made = &stream.Contents
	var fits bool
	if w.bundle, fits = stream.Join(maxRecordBundle); !fits {
		w.carried = &carried{Reference: newReference(after), pending: pending, parts: stream.Parts}
		w.refer(w.carried.Reference)
	}
}

func (w *write) refer(shipments ...bundle.Reference) {
	w.bundle = bundle.Refer(w.bundle, shipments...)
	w.made.Shipments = append(w.made.Shipments, shipments...)
}

// unpack returns the chunks that the command has, and the shipments that its entry refers to.
func (w *write) unpack(ctx context.Context, format chunk.Format, old chunk.Getter) (bundle.Contents, error) {
	switch {
	case w.made != nil:
		return *w.made, nil
	case w.carried != nil:
		return bundle.UnpackParts(ctx, format, old, append([][]byte{w.bundle}, w.carried.parts...))
	}
	return bundle.Unpack(ctx, format, old, w.bundle)
}

// size is zero for nil.
func (c *carried) size() (bytes int) {
	if c == nil {
		return 0
	}
	for _, part := range c.parts {
		bytes += len(part)
	}
	return bytes
}

func (c *carried) append(b []byte) []byte {
	b = append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, c.ID), uint64(c.After)), 0)
	if c.pending {
		b[len(b)-1] = 1
	}
	b = binary.AppendUvarint(b, uint64(len(c.parts)))
	for _, part := range c.parts {
		b = codec.AppendBytes(b, part)
	}
	return b
}

func readCarried(r *codec.Reader) *carried {
	c := &carried{Reference: bundle.Reference{ID: r.Uint64(), After: reflog.Position(r.Uvarint())}}
	c.pending, c.parts = r.Byte() != 0, make([][]byte, r.Count(1))
	for i := range c.parts {
		c.parts[i] = r.Bytes()
	}
	return c
}

// forward offers the followers the shipment that a write carries, if any. It does not block, and may be repeated.
func (g *Group) forward(w *write) {
	if w.carried == nil {
		return
	}
	notice := noticeOf(w.carried.Reference, w.Proposal)
	notice.Size, notice.Pending = int64(w.carried.size()), w.carried.pending
	// All voters sign with the same key, so that a follower can take the rest of the shipment from another.
	seed := hmac.New(sha256.New, g.opts.Credentials.GroupSecret)
	seed.Write(binary.LittleEndian.AppendUint64([]byte("shipment "), notice.ID))
	g.transfer.Forward(notice, [sha256.Size]byte(seed.Sum(nil)), w.Targets(), w.carried.parts)
}

func noticeOf(shipment bundle.Reference, p *reflog.Proposal) bundle.Notice {
	refs := make([]reflog.Ref, len(p.Updates))
	for i, u := range p.Updates {
		refs[i] = reflog.Ref{Database: p.Database, Name: u.Name}
	}
	return bundle.NewNotice(shipment, refs)
}
