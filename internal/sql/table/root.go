// Package table puts the tables of one Dolt root value behind go-mysql-server's interfaces.
//
// A Root is a transaction's working copy. Every version of a table in it is immutable, so a scan keeps the version that
// it started on, and a savepoint is a copy of a few pointers. A statement's edits become a new version when it ends.
package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// DefaultEditMemory is the Store.EditMemory of a zero value.
const DefaultEditMemory = 32 << 20

// maxBatchesPending bounds, in units of Store.EditMemory, what one table holds back, and a Root between statements.
const maxBatchesPending = 4

// Store is where a Root reads and writes.
type Store struct {
	Cache  *Cache
	Chunks chunk.Getter
	// Writable is called before the first change. Its error refuses the write; its result serves all later reads too.
	Writable func() (chunk.ReadWriter, error)
	// Counters may be nil unless tables are created or used through the engine.
	Counters Counters
	// ReadMode may change between statements. If it is nil, all reads are SnapshotReads.
	ReadMode *ReadMode
	// MayUndo, unless it is nil, says whether a client may roll back to a savepoint.
	MayUndo *bool
	// EditMemory is how many bytes of edits to one index wait in memory before they go into its tree or to Files.
	EditMemory int
	// Files must stay open for as long as the Root is used. It may be nil if Writable is.
	Files *edits.Files
}

// Root is a transaction's private working copy of one root value. It is not safe for concurrent use.
type Root struct {
	store   Store
	storage edits.Storage
	version
	// writers have the edits of the statement under way. All of its editors for one table share one.
	writers map[string]*writer
	// cascade is nil until the statement under way changes a table that has a part in a foreign key.
	cascade    *cascade
	drawn      drawn
	protection protection
	// writtenBefore is the WrittenBytes of the Root that this one succeeds.
	writtenBefore int64
	// standsInFor, unless it is nil, has the footprint that takes this Root's reads.
	standsInFor *Root
	// lastStored is the stored table that was last asked for, as a statement does many times. A prefetch asks on
	// several goroutines.
	lastStored atomic.Pointer[storedTable]
}

type storedTable struct {
	in       *rootValue
	name     string
	contents *contents
}

// version is immutable.
type version struct {
	base *rootValue
	// changed has the tables that differ from base, with nil for a dropped one.
	changed     map[string]*contents
	collation   uint16
	foreignKeys chunk.Addr
	dirty       bool
}

// Open starts a working copy. The zero address gives an empty database.
func Open(ctx context.Context, store Store, addr chunk.Addr) (*Root, error) {
	if store.EditMemory == 0 {
		store.EditMemory = DefaultEditMemory
	}
	r := &Root{
		store: store, storage: edits.Storage{Source: tree.Source{Chunks: store.Chunks, Cache: store.Cache.nodes}},
	}
	r.storage.Files = store.Files
	if _, remote := store.Chunks.(chunk.Remote); remote {
		r.storage.Source.Around = new(tree.ReadAround)
	}
	base, err := store.Cache.root(ctx, r.storage.Source, addr)
	if err != nil {
		return nil, err
	}
	r.version = version{base: base, collation: base.collation, foreignKeys: base.foreignKeys}
	return r, nil
}

func (r *Root) makeWritable() error {
	if r.storage.Out != nil {
		return nil
	}
	if r.store.Writable == nil {
		return errors.New("this version of the database is read-only")
	}
	out, err := r.store.Writable()
	if err == nil {
		r.storage.Out, r.storage.Source.Chunks, r.storage.Written = out, out, new(atomic.Int64)
	}
	return err
}

func (r *Root) tablesOf(value *rootValue) tree.Tree {
	return tree.Tree{Source: r.storage.Source, Layout: tree.Addresses(), Root: value.tables}
}

// get returns the table with exactly this name, or nil.
func (r *Root) get(ctx context.Context, name string) (*contents, error) {
	if table, ok := r.changed[name]; ok {
		return table, nil
	}
	return r.getFrom(ctx, r.base, name)
}

func (r *Root) getFrom(ctx context.Context, value *rootValue, name string) (*contents, error) {
	if last := r.lastStored.Load(); last != nil && last.in == value && last.name == name {
		return last.contents, nil
	}
	addr, err := r.tablesOf(value).Addr(ctx, name)
	if err != nil || addr.IsZero() {
		return nil, err
	}
	table, err := r.store.Cache.table(ctx, r.storage.Source, name, addr)
	if err == nil && r.storage.Source.Scratch == nil {
		r.lastStored.Store(&storedTable{value, name, table})
	}
	return table, err
}

// find is get in any letter case. It also returns the name as stored.
func (r *Root) find(ctx context.Context, name string) (string, *contents, error) {
	if table, err := r.get(ctx, name); table != nil || err != nil {
		return name, table, err
	}
	names, err := r.allNames(ctx)
	i := reflog.IndexOfName(names, name, func(stored string) string { return stored })
	if i < 0 {
		return "", nil, err
	}
	table, err := r.get(ctx, names[i])
	return names[i], table, err
}

func (r *Root) allNames(ctx context.Context) ([]string, error) {
	var names []string
	for entry, err := range r.tablesOf(r.base).All(ctx) {
		if err != nil {
			return nil, err
		}
		if _, changed := r.changed[string(entry.Key)]; !changed {
			names = append(names, string(entry.Key))
		}
	}
	for name, table := range r.changed {
		if table != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// set replaces a table, or drops it if table is nil.
func (r *Root) set(name string, table *contents) {
	changed := make(map[string]*contents, len(r.changed)+1)
	maps.Copy(changed, r.changed)
	changed[name] = table
	r.changed, r.dirty = changed, true
}

// limitPending keeps a transaction that touches many tables within bounded memory.
func (r *Root) limitPending(ctx context.Context) error {
	pending := 0
	for _, table := range r.changed {
		if table != nil {
			pending += table.pending()
		}
	}
	if pending <= maxBatchesPending*r.store.EditMemory {
		return nil
	}
	for name, table := range r.changed {
		if table == nil {
			continue
		}
		settled, err := table.settle(ctx, &r.storage)
		if err != nil {
			return err
		}
		r.set(name, settled)
	}
	return nil
}

// Table finds a table, ignoring case. database is the name that the engine knows this root by.
func (r *Root) Table(ctx *sql.Context, database, name string) (*Table, bool, error) {
	name, table, err := r.find(ctx, name)
	if table == nil {
		return nil, false, err
	}
	return &Table{root: r, database: database, name: name, layout: table.layout}, true, nil
}

// TableNames lists the user's tables.
func (r *Root) TableNames(ctx *sql.Context) ([]string, error) {
	names, err := r.allNames(ctx)
	return slices.DeleteFunc(names, isSystemTable), err
}

// GetCollation implements sql.CollatedDatabase.
func (r *Root) GetCollation(*sql.Context) sql.CollationID {
	if r.collation == 0 {
		return sql.Collation_Default
	}
	return sql.CollationID(r.collation)
}

// SetCollation implements sql.CollatedDatabase.
func (r *Root) SetCollation(_ *sql.Context, collation sql.CollationID) error {
	if err := r.makeWritable(); err != nil {
		return err
	}
	if collation == sql.Collation_Unspecified {
		collation = sql.Collation_Default
	}
	r.collation, r.dirty = uint16(collation), true
	return nil
}

// Dirty reports whether anything was written since Open. Flush may still return the address that was opened.
func (r *Root) Dirty() bool { return r.dirty }

// Savepoint is the state of a Root between two statements. It is cheap to take and needs no release.
type Savepoint struct{ version version }

// Savepoint records the present state.
func (r *Root) Savepoint() Savepoint { return Savepoint{r.version} }

// Rollback returns to a savepoint of this Root, and ends any statement under way.
func (r *Root) Rollback(to Savepoint) {
	for _, w := range r.writers {
		w.abandon()
	}
	r.giveBack()
	r.writers, r.cascade, r.version = nil, nil, to.version
}

// Flush writes all changes and returns the root value's address. The Root stays usable.
func (r *Root) Flush(ctx context.Context) (chunk.Addr, error) {
	if !r.dirty && !r.base.addr.IsZero() {
		return r.base.addr, nil
	}
	if err := r.makeWritable(); err != nil {
		return chunk.Addr{}, err
	}
	addrs, err := r.storeChanged(ctx)
	if err != nil {
		return chunk.Addr{}, err
	}
	tables, err := r.tablesOf(r.base).SetAddrs(ctx, r.storage.Out, addrs)
	if err != nil {
		return chunk.Addr{}, err
	}
	root := commit.Root{Tables: tables, ForeignKeys: r.foreignKeys, Collation: r.collation}
	addr, err := root.Write(ctx, r.storage.Out)
	if err != nil {
		return chunk.Addr{}, err
	}
	r.base, r.changed = &rootValue{addr: addr, tables: tables.Root, foreignKeys: r.foreignKeys, collation: r.collation},
		nil
	return addr, nil
}
