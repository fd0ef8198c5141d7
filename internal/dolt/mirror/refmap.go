package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxRefMapBytes is room for about 20 million refs.
const maxRefMapBytes = 1 << 30

// refMaps holds the source's recent maps of refs in memory, so that a new one costs only the nodes that differ,
// and can be compared with the last even after the source has collected that. With a node it has all nodes under it.
type refMaps map[chunk.Addr][]byte

func (m refMaps) record(_ context.Context, addr chunk.Addr) (tablefile.Record, error) {
	data, found := m[addr]
	if !found {
		return tablefile.Record{}, chunk.Missing(addr)
	}
	return tablefile.Record{Chunk: chunk.Chunk{Addr: addr, Data: data}}, nil
}

// load fetches the map of a store root, a level at a time.
func (m refMaps) load(ctx context.Context, source ingest.Source, root chunk.Addr) (tree.Tree, error) {
	var mu sync.Mutex
	var size int
	fetched := make(refMaps)
	for level := []chunk.Addr{root}; len(level) > 0; {
		wanted := slices.DeleteFunc(level, func(addr chunk.Addr) bool {
			return addr.IsZero() || m[addr] != nil || fetched[addr] != nil
		})
		level = nil
		err := ingest.FetchAll(ctx, source, wanted, func(record tablefile.Record) error {
			children, err := innerChildren(record.Data)
			mu.Lock()
			defer mu.Unlock()
			fetched[record.Addr], level = slices.Clone(record.Data), append(level, children...)
			size += len(record.Data)
			if size > maxRefMapBytes {
				return fmt.Errorf("its map of refs is over the limit of %d MiB", maxRefMapBytes>>20)
			}
			return err
		})
		if err != nil {
			return tree.Tree{}, err
		}
	}
	maps.Copy(m, fetched)
	return commit.LoadRefs(ctx, tree.Source{Chunks: ingest.Local(m.record)}, root)
}

// innerChildren lists the nodes under a node of a ref map, or under a store root. A leaf has none.
func innerChildren(data []byte) (children []chunk.Addr, err error) {
	if serial.KindOf(data) == serial.KindStoreRoot {
		if data, err = serial.DecodeStoreRoot(data); err != nil || len(data) == 0 {
			return nil, err
		}
	}
	if node, err := serial.DecodeNode(data); err != nil || node.Level == 0 {
		return nil, err
	}
	return serial.Format{}.Children(nil, data)
}
