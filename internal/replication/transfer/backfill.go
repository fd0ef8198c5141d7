package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// backfillRequest begins a backfill. The answer is a frame for each record from Last down to just above Floor, and then
// kindEnd with a LogStart. In that order, each entry is verified by the hash in the one that came before it.
type backfillRequest struct {
	Floor, Last reflog.Position
	WithBundle  bool `cbor:"WithCargo"`
}

const (
	// readWindow is how many records a server reads at a time. It reads them forwards and sends them backwards.
	readWindow = 64
	// windowSize bounds the bytes of those, unless one record alone has more.
	windowSize = 8 << 20
	// prependSize is the bytes of records that a client adds to its log in one step.
	prependSize = 2 << 20
	// backfillDelay is the longest that a replica's backfill waits for its first copy to finish.
	backfillDelay = 30 * time.Second
	// salvageTurn is how long SalvageLog stays with one source.
	salvageTurn = 5 * time.Second
)

func (x *Exchange) serveBackfill(_ context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[backfillRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	conn.Patience = idlePatience
	holes, last := x.store.Head().Holes(), request.Last
	// Who takes bundles also wants the chunks of every entry. Others, such as undo, can use all of an archive's entries.
	oldest, read := x.store.Oldest, x.store.Records
	if !request.WithBundle && x.store.IsArchive() {
		oldest, read = x.store.OldestEntry, x.store.PastRecords
	}
	for last > max(request.Floor, oldest()) {
		after := max(request.Floor, oldest(), holes.Back(last, readWindow))
		records, err := recordsIn(read, after, last)
		if err != nil {
			return err
		}
		for _, record := range slices.Backward(records) {
			if !request.WithBundle {
				record.Bundle = nil
			}
			if err := QueueRecord(conn, kindData, record); err != nil {
				return err
			}
		}
		last = records[0].Entry.After()
	}
	view := x.store.View()
	start := StartAfter(view, last)
	view.Release()
	return peer.SendValue(conn, kindEnd, start)
}

// recordsIn returns the records in (after, last].
func recordsIn(
	read func(after reflog.Position, maxBytes int) ([]store.Record, error), after, last reflog.Position,
) (records []store.Record, err error) {
	for after < last {
		more, err := read(after, 16<<10)
		if err != nil {
			return nil, err
		}
		if len(more) == 0 {
			return nil, errors.New("the log does not reach that far yet")
		}
		after = more[len(more)-1].Entry.Position
		isBeyond := func(r store.Record) bool { return r.Entry.Position > last }
		records = append(records, slices.DeleteFunc(more, isBeyond)...)
		records = latestWithin(records, windowSize)
	}
	return records, nil
}

// HurryBackfill keeps a replica's Backfill from waiting for its first copy.
func (x *Exchange) HurryBackfill() { x.logWanted.Store(true) }

// Backfill extends the store's log back to floor, or as far as the node at address has it.
func (x *Exchange) Backfill(ctx context.Context, address string, floor reflog.Position) error {
	return x.BackfillCheckedBy(ctx, noPrimaries{}, address, floor)
}

// SalvageLog is Backfill from any of some nodes, until ctx ends or none gives more. They take turns, so that a slow one
// cannot keep it from a quick one. It returns nil only if the log reaches floor, or every node has given all that it has.
func (x *Exchange) SalvageLog(ctx context.Context, addresses []string, floor reflog.Position) error {
	x.HurryBackfill()
	for {
		before := x.store.Oldest()
		var unfinished []string
		var failure error
		for _, address := range addresses {
			if x.store.Oldest() <= floor {
				break
			}
			turn, cancel := context.WithTimeout(ctx, salvageTurn)
			if err := x.Backfill(turn, address, floor); err != nil {
				unfinished = append(unfinished, address)
				failure = cmp.Or(failure, fmt.Errorf("from %s: %w", address, cmp.Or(turn.Err(), err)))
			}
			cancel()
		}
		if x.store.Oldest() <= floor {
			return nil
		}
		if failure == nil || x.store.Oldest() == before || ctx.Err() != nil {
			return failure
		}
		addresses = unfinished
	}
}

// BackfillCheckedBy is Backfill that asks the primaries for the date of the log's start, which no hash covers, if the node
// at address is a relay.
func (x *Exchange) BackfillCheckedBy(ctx context.Context, primaries Primaries, address string, floor reflog.Position) error {
	// On a replica only a few reads need the old log. Siblings do not share it, so it would slow their first copy.
	for until := time.Now().Add(backfillDelay); x.role() == status.Replica && x.store.WholeAt() == 0; {
		if x.logWanted.Load() || time.Now().After(until) || !parallel.Sleep(ctx, retryInterval) {
			break
		}
	}
	if err := x.requireRoomForLog(); err != nil {
		return err
	}
	request := backfillRequest{Floor: floor, Last: x.store.Oldest(), WithBundle: x.role() != status.Replica}
	var records []store.Record
	size := 0
	start, err := x.readBackwards(ctx, address, request, func(record store.Record) error {
		if size >= prependSize {
			step := records
			records, size = nil, 0
			if err := cmp.Or(x.prepend(ctx, address, step), x.requireRoomForLog()); err != nil {
				return err
			}
		}
		records, size = append(records, record), size+len(record.Entry.Bytes())+len(record.Bundle)
		return nil
	})
	if err != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) { // a slow link may never bring a whole step in time
			return errors.Join(err, x.prepend(context.WithoutCancel(ctx), address, records))
		}
		return err
	}
	if start.isHearsay && start.After != 0 {
		if start, err = primaries.DateLog(ctx, start.After); err != nil {
			return err
		}
	}
	// The date comes first, since a read that waits for the log goes on as soon as the last records are in it.
	x.noteStart(ctx, start)
	return x.prepend(ctx, address, records)
}

// requireRoomForLog keeps a follower's old entries out of the store's reserve.
func (x *Exchange) requireRoomForLog() error {
	if x.role() != status.Primary && x.store.Room().Spare < prependSize {
		return fmt.Errorf("%w for earlier entries", syscall.ENOSPC)
	}
	return nil
}

// readBackwards gives take the records that the node at address sends for a request.
func (x *Exchange) readBackwards(
	ctx context.Context, address string, request backfillRequest, take func(store.Record) error,
) (start LogStart, _ error) {
	conn, err := dialAndAsk(ctx, x.opts.Credentials, address, backfillService, request)
	if err != nil {
		return start, err
	}
	defer conn.Close()
	for {
		kind, body, err := conn.Receive()
		if err != nil {
			return start, err
		}
		if kind == kindEnd {
			start, _ = peer.Decode[LogStart](body) // the records are of use without their date
			start.isHearsay = conn.Peer.Role != status.Primary
			return start, nil
		}
		x.received.Add(uint64(len(body)))
		record, err := DecodeRecord(body)
		if err == nil {
			err = take(record)
		}
		if err != nil {
			return start, err
		}
	}
}

// prepend adds records, given newest first, to the start of the log. A voter fetches their chunks first, and a relay
// afterwards.
func (x *Exchange) prepend(ctx context.Context, address string, records []store.Record) error {
	slices.Reverse(records)
	if x.role() != status.Primary {
		return x.store.Prepend(ctx, records, nil)
	}
	return x.store.Prepend(ctx, records, func(ctx context.Context, targets []chunk.Addr) (*store.Lease, error) {
		return fetcher{Exchange: x, addresses: []string{address}}.obtainOld(ctx, targets)
	})
}

// latestWithin drops the earliest records until the rest fit in size bytes, or only one is left.
func latestWithin(records []store.Record, size int) []store.Record {
	for i, record := range slices.Backward(records) {
		if size -= len(record.Entry.Bytes()) + len(record.Bundle); size < 0 {
			return slices.Delete(records, 0, min(i+1, len(records)-1))
		}
	}
	return records
}
