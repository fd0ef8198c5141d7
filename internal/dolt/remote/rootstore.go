package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	maxPinsPerClient = 1024
	maxPins          = 16384
	// rootStoreBatch bounds the chunks in one transaction, all of which bbolt holds in memory.
	rootStoreBatch = 4096
)

// pin is the root that a writer's connection was given last. A Dolt server that pushes on write keeps that root
// however long it idles, and reads more of it at its next push.
type pin struct {
	key  string
	root chunk.Addr
	time int64
}

func (c connection) pinKey() string {
	host, port, _ := net.SplitHostPort(c.address)
	return strings.Join([]string{c.database, c.user, host, port}, "\x00")
}

// Get implements chunk.Getter.
func (s *rootStore) Get(_ context.Context, addr chunk.Addr) (data []byte, err error) {
	err = s.view(func(chunks, _ *bolt.Bucket) error {
		data = bytes.Clone(chunks.Get(addr[:]))
		if data == nil {
			return chunk.Missing(addr)
		} else if (serial.Format{}).Hash(data) != addr {
			return fmt.Errorf("%w: chunk %s has the wrong content", errRootStoreDamaged, addr)
		}
		return nil
	})
	return data, err
}

// batch is chunks on their way to the root store, as a chunk.ReadWriter.
type batch struct {
	rootStore *rootStore
	chunks    map[chunk.Addr][]byte
}

func (s *rootStore) newBatch() *batch { return &batch{s, make(map[chunk.Addr][]byte)} }

func (b *batch) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if data, found := b.chunks[addr]; found {
		return data, nil
	}
	return b.rootStore.Get(ctx, addr)
}

func (b *batch) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, b, data)
}

func (b *batch) PutChunk(_ context.Context, c chunk.Chunk) error {
	b.chunks[c.Addr] = c.Data
	if len(b.chunks) >= rootStoreBatch {
		return b.save()
	}
	return nil
}

// save makes the chunks and the pins durable together.
func (b *batch) save(made ...pin) error {
	if len(b.chunks)+len(made) == 0 {
		return nil
	}
	unsaved := b.chunks
	b.chunks = make(map[chunk.Addr][]byte)
	return b.rootStore.update(func(chunks, pins *bolt.Bucket) (err error) {
		for _, addr := range sortAddrs(slices.Collect(maps.Keys(unsaved))) {
			if data := unsaved[addr]; !bytes.Equal(chunks.Get(addr[:]), data) {
				err = cmp.Or(err, chunks.Put(addr[:], data))
			}
		}
		for _, c := range made {
			err = cmp.Or(err, pins.Put([]byte(c.key), binary.BigEndian.AppendUint64(c.root[:], uint64(c.time))))
		}
		return err
	})
}

func sortAddrs(addrs []chunk.Addr) []chunk.Addr {
	slices.SortFunc(addrs, func(a, b chunk.Addr) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(addrs)
}

// pinOf returns the root that a connection has pinned, or zero.
func (s *rootStore) pinOf(c connection) (root chunk.Addr, err error) {
	err = s.view(func(_, pins *bolt.Bucket) error {
		copy(root[:], pins.Get([]byte(c.pinKey())))
		return nil
	})
	return root, err
}

// sweep drops the oldest pins past the limits, and then all chunks that neither a pin nor one of roots reaches.
// Nothing may be saved meanwhile.
func (s *rootStore) sweep(ctx context.Context, roots []chunk.Addr) error {
	var garbage []chunk.Addr
	err := s.update(func(chunks, pins *bolt.Bucket) error {
		pinned, err := trimPins(pins)
		if err != nil {
			return err
		}
		live := reachable(chunks, append(pinned, roots...))
		return chunks.ForEach(func(key, _ []byte) error {
			if len(key) == chunk.AddrSize && !live[chunk.Addr(key)] {
				garbage = append(garbage, chunk.Addr(key))
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	for part := range slices.Chunk(garbage, rootStoreBatch) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		err = s.update(func(chunks, _ *bolt.Bucket) (err error) {
			for _, addr := range part {
				err = cmp.Or(err, chunks.Delete(addr[:]))
			}
			return err
		})
	}
	return err
}

// trimPins counts by user and host, so that a busy client does not push out the one root of an idle server.
func trimPins(pins *bolt.Bucket) (roots []chunk.Addr, err error) {
	var all []pin
	err = pins.ForEach(func(key, value []byte) error {
		if len(value) == chunk.AddrSize+8 {
			all = append(all, pin{string(key), chunk.Addr(value),
				int64(binary.BigEndian.Uint64(value[chunk.AddrSize:]))})
		}
		return nil
	})
	slices.SortFunc(all, func(a, b pin) int { return cmp.Compare(b.time, a.time) })
	perClient := make(map[string]int)
	for _, c := range all {
		client := c.key[:strings.LastIndexByte(c.key, 0)+1]
		perClient[client]++
		if perClient[client] <= maxPinsPerClient && len(roots) < maxPins {
			roots = append(roots, c.root)
		} else {
			err = cmp.Or(err, pins.Delete([]byte(c.key)))
		}
	}
	return roots, err
}

func reachable(chunks *bolt.Bucket, todo []chunk.Addr) map[chunk.Addr]bool {
	live := make(map[chunk.Addr]bool)
	for len(todo) > 0 {
		addr := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if live[addr] {
			continue
		}
		live[addr] = true
		if data := chunks.Get(addr[:]); isMapChunk(data) {
			todo, _ = serial.Format{}.Children(todo, data) // nothing can be read through a damaged chunk
		}
	}
	return live
}

func isMapChunk(data []byte) bool {
	kind := serial.KindOf(data)
	return kind == serial.KindStoreRoot || kind == serial.KindAddressMap
}
