package mirror

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// recentBytes bounds each of the two generations of recentChunks.
const recentBytes = 16 << 20

// recentChunks is a source with the chunks that its journal has lately shown, so that a change needs no more requests.
type recentChunks struct {
	store
	newer, older map[chunk.Addr][]byte
	newerBytes   int
}

func (r *recentChunks) keep(record journal.Record) {
	if r.newer == nil || r.newerBytes > recentBytes {
		r.older, r.newer, r.newerBytes = r.newer, make(map[chunk.Addr][]byte), 0
	}
	r.newer[record.Addr] = slices.Clone(record.Payload)
	r.newerBytes += len(record.Payload) + chunk.AddrSize
}

// Fetch implements ingest.Source.
func (r *recentChunks) Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	var rest []chunk.Addr
	for _, addr := range addrs {
		payload := r.newer[addr]
		if payload == nil {
			payload = r.older[addr]
		}
		if payload == nil {
			rest = append(rest, addr)
			continue
		}
		record, err := tablefile.DecodeRecord(addr, payload)
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return err
		}
	}
	return r.store.Fetch(ctx, rest, visit)
}
