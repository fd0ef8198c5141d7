// Package rowfeed finds the rows that a move of a branch changed, a bounded page at a time. The log has no rows:
// they come from comparing the two commits, so every node gives the same ones in the same order.
package rowfeed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

const (
	// A page ends with the row that takes it past pageBytes or pageTime. The time matters where chunks come from afar.
	pageBytes = 1 << 20
	pageTime  = 2 * time.Second
	// overheadBytes is charged for each table, column and row, beside its text.
	overheadBytes = 40
	// maxPages are built at once.
	maxPages = 8
	// cacheBytes is apart from the cache of queries, so that a consumer of old changes does not empty that one.
	cacheBytes = 16 << 20
)

// Table is what a change did to one table, or the part of that which is on one page.
type Table struct {
	Name string `json:"table"`
	// Key names the columns of the primary key.
	Key []string `json:"key,omitempty"`
	// Schema is set if the schema changed, and then only in the table's first part.
	Schema *SchemaChange `json:"schema,omitempty"`
	// Unreadable says why the rows are not listed, if the table has a type that this version does not know.
	Unreadable string `json:"unreadable,omitempty"`
	Rows       []Row  `json:"rows"`
}

// SchemaChange has no Before for a table that was created, and no After for one that was dropped.
type SchemaChange struct {
	Before []Column `json:"before,omitempty"`
	After  []Column `json:"after,omitempty"`
}

// Column is one of a table's columns. It keeps its ID when it is renamed.
type Column struct {
	ID   uint64 `json:"id"`
	Name string `json:"name"`
	Type string `json:"type"`
	Key  bool   `json:"key,omitempty"`
}

// Row is an insert, an update or a delete. Before and After are objects with a member for each column.
type Row struct {
	Kind   string          `json:"kind"`
	Before json.RawMessage `json:"before,omitempty"`
	After  json.RawMessage `json:"after,omitempty"`
	// Copies is set if a table without a primary key gained or lost several equal rows.
	Copies uint64 `json:"copies,omitempty"`
	// Unreadable says why a virtual column is null, if its formula fails here. It may have worked in its writer's time zone.
	Unreadable string `json:"unreadable,omitempty"`
}

// Place is where the list of a change's rows goes on. The zero Place is the start.
type Place struct {
	Table string
	tree.Progress
}

// Feed is what a node's pages share. It is safe for concurrent use.
type Feed struct {
	cache *table.Cache
	slots chan struct{}
}

// New returns a Feed.
func New() *Feed {
	return &Feed{cache: table.NewCache(cacheBytes), slots: make(chan struct{}, maxPages)}
}

// Consult spares pages the checks that the notebook knows of. It must come before the first.
func (f *Feed) Consult(notebook *tree.Notebook) { f.cache.Nodes().Consult(notebook) }

// Page is the room that one answer has for rows.
type Page struct {
	feed     *Feed
	ctx      *sql.Context
	store    table.Store
	tables   []string
	bytes    int
	deadline time.Time
}

// NewPage waits for its turn. If tables are named, the page leaves out all others. It must be closed.
func (f *Feed) NewPage(ctx context.Context, chunks chunk.Getter, tables []string) (*Page, error) {
	// A new session takes the node's global variables, and every node must give the same text.
	session := sql.NewContext(ctx)
	if err := session.SetSessionVariable(session, "character_set_results", "utf8mb4"); err != nil {
		return nil, err
	}
	select {
	case f.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return &Page{
		feed: f, ctx: session, store: table.Store{Cache: f.cache, Chunks: chunks}, tables: tables,
		deadline: time.Now().Add(pageTime),
	}, nil
}

// Close lets another page begin.
func (p *Page) Close() { <-p.feed.slots }

// Bytes is the size of the page's rows.
func (p *Page) Bytes() int { return p.bytes }

// Full is never true of a page that has nothing yet, so that every page makes progress.
func (p *Page) Full() bool {
	return p.bytes >= pageBytes || p.bytes > 0 && time.Now().After(p.deadline)
}

// List compares two commits from a place on. If the page fills up, rest is where the next one starts.
func (p *Page) List(before, after chunk.Addr, from Place) (tables []Table, rest *Place, err error) {
	oldRoot, newRoot, err := p.roots(p.ctx, before, after)
	if err != nil {
		return nil, nil, err
	}
	for name, err := range p.changedTables(p.ctx, oldRoot, newRoot) {
		if err != nil {
			return nil, nil, err
		}
		if name < from.Table || !p.shows(name) {
			continue
		}
		at := Place{Table: name}
		if name == from.Table {
			at = from
		}
		if p.Full() {
			return tables, &at, nil
		}
		listed, rest, err := p.listTable(oldRoot, newRoot, at)
		if err != nil {
			return nil, nil, err
		}
		if len(listed.Rows) > 0 || listed.Schema != nil || listed.Unreadable != "" {
			tables = append(tables, listed)
		}
		if rest != nil {
			return tables, rest, nil
		}
	}
	p.bytes += overheadBytes
	return tables, nil, nil
}

// Peek makes the first reads of List, so that those of many changes can be prefetched together. It is for a dry run.
func (p *Page) Peek(ctx context.Context, before, after chunk.Addr) error {
	oldRoot, newRoot, err := p.roots(ctx, before, after)
	if err != nil {
		return err
	}
	for _, err := range p.changedTables(ctx, oldRoot, newRoot) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Page) roots(ctx context.Context, before, after chunk.Addr) (oldRoot, newRoot chunk.Addr, _ error) {
	old, oldErr := commit.Load(ctx, p.store.Chunks, before)
	current, newErr := commit.Load(ctx, p.store.Chunks, after)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return oldRoot, newRoot, err
	}
	return old.Root, current.Root, nil
}

// changedTables yields the names of the tables that differ, and prefetches the first rows of those that are shown.
func (p *Page) changedTables(ctx context.Context, oldRoot, newRoot chunk.Addr) iter.Seq2[string, error] {
	peek := table.InContext(p.ctx, func(ctx *sql.Context, name string) error {
		if !p.shows(name) {
			return nil
		}
		diff, err := merge.DiffTable(ctx, p.store, oldRoot, newRoot, name, name)
		if err != nil {
			return err
		}
		return diff.Peek(ctx, nil)
	})
	return chunk.Prefetching(ctx, p.store.Chunks, merge.ChangedTables(ctx, p.store, oldRoot, newRoot), peek)
}

// shows leaves out Dolt's own tables unless they are named.
func (p *Page) shows(name string) bool {
	if len(p.tables) == 0 {
		return !strings.HasPrefix(strings.ToLower(name), "dolt_")
	}
	return slices.ContainsFunc(p.tables, func(chosen string) bool { return strings.EqualFold(chosen, name) })
}

func (p *Page) listTable(oldRoot, newRoot chunk.Addr, at Place) (listed Table, rest *Place, err error) {
	listed = Table{Name: at.Table, Rows: []Row{}}
	p.bytes += overheadBytes + len(at.Table)
	diff, err := merge.DiffTable(p.ctx, p.store, oldRoot, newRoot, at.Table, at.Table)
	if errors.Is(err, serial.ErrUnsupported) {
		listed.Unreadable = err.Error()
		return listed, nil, nil
	} else if err != nil {
		return listed, nil, err
	}
	listed.Key = keyOf(diff.To.Layout)
	if diff.To.Layout == nil {
		listed.Key = keyOf(diff.From.Layout)
	}
	if diff.SchemaChanged() && at.Progress == (tree.Progress{}) {
		listed.Schema = &SchemaChange{Before: columnsOf(diff.From.Layout), After: columnsOf(diff.To.Layout)}
		p.bytes += 2 * overheadBytes * (len(listed.Schema.Before) + len(listed.Schema.After))
	}
	diff.ExcusesFormulas = true
	before, after := newEncoder(diff.From.Layout), newEncoder(diff.To.Layout)
	for changed, err := range diff.Rows(p.ctx, at.Progress) {
		if err != nil {
			return listed, nil, err
		}
		if len(listed.Rows) > 0 && p.Full() {
			return listed, &at, nil
		}
		row, err := encodeChange(p.ctx, before, after, changed)
		if err != nil {
			return listed, nil, err
		}
		listed.Rows, at.Progress = append(listed.Rows, row), changed.Progress
		p.bytes += overheadBytes + len(row.Before) + len(row.After) + len(row.Unreadable)
	}
	return listed, nil, nil
}

func keyOf(l *layout.Layout) (names []string) {
	if l == nil {
		return nil
	}
	for _, position := range l.Primary.Declared {
		names = append(names, l.Columns[position].Name)
	}
	return names
}

func columnsOf(l *layout.Layout) (columns []Column) {
	if l == nil {
		return nil
	}
	for _, c := range l.Columns {
		if !c.SystemHidden {
			columns = append(columns, Column{ID: c.Tag, Name: c.Name, Type: c.Codec.Type.String(), Key: c.Place.InKey})
		}
	}
	return columns
}
