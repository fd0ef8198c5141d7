package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// A backfill is a request, answered with a frame for each record from Last down to just above Floor, and an end.
// Going down, each entry is vouched for by the hash in the one after it.
type backfillRequest struct {
	Floor, Last ledger.Position
	WithCargo   bool
}

const (
	// readWindow is how many records a server reads, forwards, to send them backwards.
	readWindow = 64
	// prependSize is the bytes of records that a client adds to its log in one step.
	prependSize = 2 << 20
)

func (s *server) serveBackfill(_ context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[backfillRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	conn.Patience = idlePatience
	for last := request.Last; last > max(request.Floor, s.store.Oldest()); {
		after := max(request.Floor, s.store.Oldest(), last-min(last, readWindow))
		records, err := s.recordsIn(after, last)
		if err != nil {
			return err
		}
		for _, record := range slices.Backward(records) {
			if !request.WithCargo {
				record.Cargo = nil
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
func (s *server) recordsIn(after, last ledger.Position) (records []store.Record, err error) {
	for after < last {
		more, err := s.store.Records(after, 16<<10)
		if err != nil {
			return nil, err
		}
		if len(more) == 0 {
			return nil, errors.New("the log does not reach that far yet")
		}
		more = more[:min(ledger.Position(len(more)), last-after)]
		records, after = append(records, more...), after+ledger.Position(len(more))
	}
	return records, nil
}

// Backfill extends the store's log back to floor, or as far as the node at address has it.
func (c *Client) Backfill(ctx context.Context, address string, floor ledger.Position) error {
	conn, err := c.credentials.Dial(ctx, address, backfillService)
	if err != nil {
		return err
	}
	defer conn.Close()
	request := backfillRequest{Floor: floor, Last: c.store.Oldest(), WithCargo: c.keepHistory}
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
			return c.prepend(ctx, address, records)
		}
		c.received.Add(uint64(len(body)))
		record, err := DecodeRecord(body)
		if err != nil {
			return err
		}
		records = append(records, record)
		if size += len(body); size >= prependSize {
			if err := c.prepend(ctx, address, records); err != nil {
				return err
			}
			records, size = nil, 0
		}
	}
}

// prepend takes records in falling order.
func (c *Client) prepend(ctx context.Context, address string, records []store.Record) error {
	if len(records) == 0 {
		return nil
	}
	slices.Reverse(records)
	if c.keepHistory {
		var roots []chunk.Addr
		for _, record := range records {
			roots = append(append(roots, record.Entry.Targets()...), record.Entry.OldTargets()...)
		}
		lease, err := c.Prefetch(ctx, address, roots)
		if err != nil {
			return err
		}
		defer lease.Release()
	}
	return c.store.Prepend(ctx, records)
}
