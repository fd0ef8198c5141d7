package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// A backfill is a request, answered with a frame for each record from Last down to just above Floor, and an end.
// Going down, each entry is vouched for by the hash in the one after it.
type backfillRequest struct {
	Floor, Last reflog.Position
	WithBundle  bool `cbor:"WithCargo"`
}

const (
	// readWindow is how many records a server reads, forwards, to send them backwards.
	readWindow = 64
	// prependSize is the bytes of records that a client adds to its log in one step.
	prependSize = 2 << 20
	// backfillDelay is the longest that a backfill gives way to a first copy.
	backfillDelay = 30 * time.Second
)

func (x *Exchange) serveBackfill(_ context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[backfillRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	conn.Patience = idlePatience
	for last := request.Last; last > max(request.Floor, x.store.Oldest()); {
		after := max(request.Floor, x.store.Oldest(), last-min(last, readWindow))
		records, err := x.recordsIn(after, last)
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
		last = after
	}
	return conn.Send(kindEnd)
}

// recordsIn returns the records in (after, last].
func (x *Exchange) recordsIn(after, last reflog.Position) (records []store.Record, err error) {
	for after < last {
		more, err := x.store.Records(after, 16<<10)
		if err != nil {
			return nil, err
		}
		if len(more) == 0 {
			return nil, errors.New("the log does not reach that far yet")
		}
		more = more[:min(reflog.Position(len(more)), last-after)]
		records, after = append(records, more...), after+reflog.Position(len(more))
	}
	return records, nil
}

// Backfill extends the store's log back to floor, or as far as the node at address has it.
func (x *Exchange) Backfill(ctx context.Context, address string, floor reflog.Position) error {
	// On a replica only the change feed reads the old log. Siblings do not share it, so it would slow their first copy.
	for until := time.Now().Add(backfillDelay); x.role() == status.Replica && x.store.WholeAt() == 0; {
		if time.Now().After(until) || !parallel.Sleep(ctx, retryInterval) {
			break
		}
	}
	conn, err := x.opts.Credentials.Dial(ctx, address, backfillService)
	if err != nil {
		return err
	}
	defer conn.Close()
	request := backfillRequest{Floor: floor, Last: x.store.Oldest(), WithBundle: x.role() != status.Replica}
	if err := peer.SendValue(conn, kindRequest, request); err != nil {
		return err
	}
	var records []store.Record
	for size := 0; ; {
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		if kind == kindEnd {
			return x.prepend(ctx, address, records)
		}
		x.received.Add(uint64(len(body)))
		record, err := DecodeRecord(body)
		if err != nil {
			return err
		}
		records = append(records, record)
		size += len(body)
		if size >= prependSize {
			if err := x.prepend(ctx, address, records); err != nil {
				return err
			}
			records, size = nil, 0
		}
	}
}

// prepend takes records in falling order. A relay fills in their chunks afterwards, and a voter first.
func (x *Exchange) prepend(ctx context.Context, address string, records []store.Record) error {
	slices.Reverse(records)
	if x.role() != status.Primary {
		return x.store.Prepend(ctx, records, nil)
	}
	return x.store.Prepend(ctx, records, func(ctx context.Context, targets []chunk.Addr) (*store.Lease, error) {
		return x.Pull(ctx, address, targets, nil)
	})
}
