package follower

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// A long record travels in pieces, which a relay passes on as they come. So a hop costs the time of one piece, and the
// nodes below see that their parent is busy.
const (
	pieceSize = 32 << 10
	maxPieced = 4 << 20
)

// assembly is a record that is arriving. Only the first have bytes of its bundle may be read.
type assembly struct {
	store.Record
	have atomic.Int64
}

func (a *assembly) soFar() []byte {
	if a == nil {
		return nil
	}
	return a.Bundle[:a.have.Load()]
}

// begin starts a record, in place of any that is unfinished.
func (l *link) begin(body []byte) error {
	if len(body) < 4 || binary.LittleEndian.Uint32(body) > maxPieced {
		return fmt.Errorf("start of a record: %w", codec.ErrMalformed)
	}
	entry, err := reflog.Decode(body[4:])
	if err != nil {
		return err
	}
	l.assembly = &assembly{Record: store.Record{Entry: entry, Bundle: make([]byte, binary.LittleEndian.Uint32(body))}}
	if l.f.wouldApply(entry, l.address) {
		l.f.arriving.CompareAndSwap(nil, l.assembly)
	}
	return nil
}

// wouldApply reports whether an entry is the next, and one that the store will take.
func (f *Follower) wouldApply(entry *reflog.Entry, address string) bool {
	view := f.store.View()
	defer view.Release()
	if earlier := f.arriving.Load(); earlier != nil && earlier.Entry.After() < view.Head().Position {
		f.arriving.CompareAndSwap(earlier, nil)
	}
	_, err := view.Head().Extend(entry, view)
	f.mu.Lock()
	defer f.mu.Unlock()
	return err == nil && f.core.Admit(f.opts.Clock(), address, entry) == protocol.Apply
}

func (l *link) takePiece(ctx context.Context, piece []byte) error {
	a := l.assembly
	if a == nil || len(a.soFar())+len(piece) > len(a.Bundle) {
		return fmt.Errorf("piece of a record: %w", codec.ErrMalformed)
	}
	a.have.Add(int64(copy(a.Bundle[a.have.Load():], piece)))
	if l.f.arriving.Load() == a {
		l.f.pieceCame.Raise()
	}
	if len(a.soFar()) < len(a.Bundle) {
		return nil
	}
	l.assembly = nil
	return l.f.receive(ctx, arrival{Record: a.Record, address: l.address})
}

// arriving returns the record that a relay is getting, or nil, and a channel that its next piece closes.
func (s *sender) arriving() (*assembly, <-chan struct{}) {
	if relay, ok := s.source.(*Follower); ok {
		next := relay.pieceCame.Next()
		return relay.arriving.Load(), next
	}
	return nil, nil
}

// queueUnsigned adds a whole record, or what has yet to be sent of it.
func (s *sender) queueUnsigned(record store.Record) error {
	if size := len(record.Bundle); size <= pieceSize || size > maxPieced {
		return transfer.QueueRecord(s.conn, kindRecord, record)
	}
	defer func() { s.begun = store.Record{} }()
	return s.queuePieces(record, record.Bundle)
}

// passOn sends what has come of a record, if that is the next one which the follower wants.
func (s *sender) passOn(a *assembly) error {
	s.mu.Lock()
	cursor := s.downstream.Cursor(s.now(), s.store.Head().Position)
	s.mu.Unlock()
	if a == nil || a.Entry.After() != cursor.After || cursor.Wants != protocol.AllEntries {
		return nil
	}
	if err := s.queuePieces(a.Record, a.soFar()); err != nil {
		return err
	}
	return s.conn.Flush()
}

func (s *sender) queuePieces(record store.Record, soFar []byte) error {
	entry := record.Entry.Bytes()
	if s.begun.Entry == nil || !bytes.Equal(s.begun.Entry.Bytes(), entry) || !bytes.HasPrefix(soFar, s.begun.Bundle) {
		s.begun = store.Record{Entry: record.Entry}
		size := binary.LittleEndian.AppendUint32(nil, uint32(len(record.Bundle)))
		if err := s.conn.Queue(kindBegin, size, entry); err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(soFar[len(s.begun.Bundle):], pieceSize) {
		if err := s.conn.Queue(kindPiece, piece); err != nil {
			return err
		}
	}
	s.begun.Bundle = soFar
	return nil
}
