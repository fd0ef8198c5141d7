package table

import (
	"context"
	"errors"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Counted is what a draw can recognise a table by: its name in lower case, and the tag of its AUTO_INCREMENT column.
type Counted struct {
	Name string
	Tag  uint64
}

// MayBe is true of all tables that r could find under another name.
func (r *Renamed) MayBe(other Counted) bool {
	return r != nil && r.layout != nil && r.Tag() == other.Tag
}

// CountedTables reads the next AUTO_INCREMENT values in one commit after another.
type CountedTables struct {
	cache *Cache
	// last has the tables of the commit before.
	last tree.Tree
}

// NewCountedTables has read no commit.
func NewCountedTables(cache *Cache, chunks chunk.Getter) *CountedTables {
	return &CountedTables{cache, tree.Source{Chunks: chunks, Cache: cache.nodes}.Empty(tree.Addresses())}
}

// Read passes over the tables that the last commit had too. Like a draw, it finds nothing in what is malformed.
func (c *CountedTables) Read(ctx context.Context, addr chunk.Addr, found func(_ Counted, next uint64)) error {
	var root *commit.Root
	head, err := commit.Load(ctx, c.last.Source, addr)
	if err == nil {
		root, err = commit.LoadRoot(ctx, c.last.Source, head.Root)
	}
	if errors.Is(err, serial.ErrMalformed) {
		return nil
	} else if err != nil {
		return err
	}
	for difference, err := range tree.Diff(ctx, c.last, root.Tables) {
		if err != nil {
			return err
		} else if difference.To.Key == nil {
			continue
		}
		if err := c.readTable(ctx, difference.To, found); err != nil && !errors.Is(err, serial.ErrMalformed) {
			return err
		}
	}
	c.last = root.Tables
	return nil
}

func (c *CountedTables) readTable(ctx context.Context, entry tree.Entry, found func(Counted, uint64)) error {
	data, err := c.last.Source.Get(ctx, chunk.Addr(entry.Value))
	if err != nil {
		return err
	}
	message, err := serial.DecodeTable(data)
	if err != nil {
		return err
	}
	name := strings.ToLower(string(entry.Key))
	switch l, err := c.cache.layout(ctx, c.last.Source, message.Schema); {
	case err != nil && !IsBadDefinition(err):
		return err
	case err == nil && l.AutoIncrement >= 0:
		found(Counted{name, l.Columns[l.AutoIncrement].Tag}, max(message.AutoIncrement, 1))
	case message.AutoIncrement > 1:
		found(Counted{Name: name}, message.AutoIncrement)
	}
	return nil
}
