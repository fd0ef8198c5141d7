// Package table puts the tables of one Dolt root value behind go-mysql-server's interfaces.
//
// A Root is a transaction's working copy. Every version of a table in it is immutable, so a scan keeps the version that
// it started on, and a savepoint is a copy of a few pointers. A statement's edits become a new version when it ends.
//
// Contents, Writer, Editor and the fields of Root and Table are for the packages merge, overlap, plans and write. Others
// go through the methods of Root and Table.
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
	Store   Store
	Storage edits.Storage
	Version
	// writers have the edits of the statement under way. All of its editors for one table share one.
	writers map[string]*Writer
	// cascade is nil until the statement under way changes a table that has a part in a foreign key.
	cascade    *cascade
	drawn      drawn
	Protection protection
	// writtenBefore is the WrittenBytes of the Root that this one succeeds.
	writtenBefore int64
	// standsInFor, unless it is nil, has the footprints that take this Root's reads.
	standsInFor []*Root
	// lastStored is the stored table that was last asked for, as a statement does many times. A prefetch asks on
	// several goroutines.
	lastStored atomic.Pointer[storedTable]
}

type storedTable struct {
	in       *RootValue
	name     string
	contents *Contents
}

// Version is immutable.
type Version struct {
	Base *RootValue
	// Changed has the tables that differ from base, with nil for a dropped one.
	Changed     map[string]*Contents
	Collation   uint16
	ForeignKeys chunk.Addr
	IsDirty     bool
}

func versionAt(base *RootValue) Version {
	return Version{Base: base, Collation: base.Collation, ForeignKeys: base.ForeignKeys}
}

// Open starts a working copy. The zero address gives an empty database.
func Open(ctx context.Context, store Store, addr chunk.Addr) (*Root, error) {
	if store.EditMemory == 0 {
		store.EditMemory = DefaultEditMemory
	}
	r := &Root{
		Store: store, Storage: edits.Storage{Source: tree.Source{Chunks: store.Chunks, Cache: store.Cache.nodes}},
	}
	r.Storage.Files = store.Files
	if _, remote := store.Chunks.(chunk.Remote); remote {
		r.Storage.Source.Around = new(tree.ReadAround)
	}
	base, err := store.Cache.RootValue(ctx, r.Storage.Source, addr)
	if err != nil {
		return nil, err
	}
	r.Version = versionAt(base)
	return r, nil
}

// MakeWritable goes before the first change.
func (r *Root) MakeWritable() error {
	if r.Storage.Out != nil {
		return nil
	}
	if r.Store.Writable == nil {
		return errors.New("this version of the database is read-only")
	}
	out, err := r.Store.Writable()
	if err == nil {
		r.Storage.Out, r.Storage.Source.Chunks, r.Storage.Written = out, out, new(atomic.Int64)
	}
	return err
}

// TablesOf gives the tree that leads from names to tables.
func (r *Root) TablesOf(value *RootValue) tree.Tree {
	return tree.Tree{Source: r.Storage.Source, Layout: tree.Addresses(), Root: value.tables}
}

// Get returns the table with exactly this name, or nil.
func (r *Root) Get(ctx context.Context, name string) (*Contents, error) {
	if table, ok := r.Changed[name]; ok {
		return table, nil
	}
	return r.GetFrom(ctx, r.Base, name)
}

// GetFrom is Get in a stored root value.
func (r *Root) GetFrom(ctx context.Context, value *RootValue, name string) (*Contents, error) {
	if last := r.lastStored.Load(); last != nil && last.in == value && last.name == name {
		return last.contents, nil
	}
	addr, err := r.TablesOf(value).Addr(ctx, name)
	if err != nil || addr.IsZero() {
		return nil, err
	}
	table, err := r.Store.Cache.table(ctx, r.Storage.Source, name, addr)
	if err == nil && r.Storage.Source.Scratch == nil {
		r.lastStored.Store(&storedTable{value, name, table})
	}
	return table, err
}

// Find is get in any letter case. It also returns the name as stored.
func (r *Root) Find(ctx context.Context, name string) (string, *Contents, error) {
	if table, err := r.Get(ctx, name); table != nil || err != nil {
		return name, table, err
	}
	names, err := r.AllNames(ctx)
	i := reflog.IndexOfName(names, name, func(stored string) string { return stored })
	if i < 0 {
		return "", nil, err
	}
	table, err := r.Get(ctx, names[i])
	return names[i], table, err
}

// AllNames lists the tables in order, with Dolt's own.
func (r *Root) AllNames(ctx context.Context) ([]string, error) {
	var names []string
	for entry, err := range r.TablesOf(r.Base).All(ctx) {
		if err != nil {
			return nil, err
		}
		if _, changed := r.Changed[string(entry.Key)]; !changed {
			names = append(names, string(entry.Key))
		}
	}
	for name, table := range r.Changed {
		if table != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// Set replaces a table, or drops it if table is nil.
func (r *Root) Set(name string, table *Contents) {
	changed := make(map[string]*Contents, len(r.Changed)+1)
	maps.Copy(changed, r.Changed)
	changed[name] = table
	r.Changed, r.IsDirty = changed, true
}

// LimitPending keeps a transaction that touches many tables within bounded memory.
func (r *Root) LimitPending(ctx context.Context) error {
	pending := 0
	for _, table := range r.Changed {
		if table != nil {
			pending += table.Pending()
		}
	}
	if pending <= maxBatchesPending*r.Store.EditMemory {
		return nil
	}
	for name, table := range r.Changed {
		if table == nil {
			continue
		}
		settled, err := table.Settle(ctx, &r.Storage)
		if err != nil {
			return err
		}
		r.Set(name, settled)
	}
	return nil
}

// Table finds a table, ignoring case. database is the name that the engine knows this root by.
func (r *Root) Table(ctx *sql.Context, database, name string) (*Table, bool, error) {
	name, table, err := r.Find(ctx, name)
	if table == nil {
		return nil, false, err
	}
	return &Table{Root: r, database: database, name: name, layout: table.Layout}, true, nil
}

// TableNames lists the user's tables.
func (r *Root) TableNames(ctx *sql.Context) ([]string, error) {
	names, err := r.AllNames(ctx)
	return slices.DeleteFunc(names, IsSystemTable), err
}

// GetCollation implements sql.CollatedDatabase.
func (r *Root) GetCollation(*sql.Context) sql.CollationID {
	if r.Collation == 0 {
		return sql.Collation_Default
	}
	return sql.CollationID(r.Collation)
}

// SetCollation implements sql.CollatedDatabase.
func (r *Root) SetCollation(_ *sql.Context, collation sql.CollationID) error {
	if err := r.MakeWritable(); err != nil {
		return err
	}
	if collation == sql.Collation_Unspecified {
		collation = sql.Collation_Default
	}
	r.Collation, r.IsDirty = uint16(collation), true
	return nil
}

// Dirty reports whether anything was written since Open. Flush may still return the address that was opened.
func (r *Root) Dirty() bool { return r.IsDirty }

// Savepoint is the state of a Root between two statements. It is cheap to take and needs no release.
type Savepoint struct{ version Version }

// Savepoint records the present state.
func (r *Root) Savepoint() Savepoint { return Savepoint{r.Version} }

// Rollback returns to a savepoint of this Root, and ends any statement under way.
func (r *Root) Rollback(to Savepoint) {
	for _, w := range r.writers {
		w.Abandon()
	}
	r.giveBack()
	r.writers, r.cascade, r.Version = nil, nil, to.version
}

// RollbackToBase returns to the root value that was opened, or last flushed.
func (r *Root) RollbackToBase() { r.Rollback(Savepoint{versionAt(r.Base)}) }

// Flush writes all changes and returns the root value's address. The Root stays usable.
func (r *Root) Flush(ctx context.Context) (chunk.Addr, error) {
	if !r.IsDirty && !r.Base.Addr.IsZero() {
		return r.Base.Addr, nil
	}
	if err := r.MakeWritable(); err != nil {
		return chunk.Addr{}, err
	}
	addrs, err := r.storeChanged(ctx)
	if err != nil {
		return chunk.Addr{}, err
	}
	tables, err := r.TablesOf(r.Base).SetAddrs(ctx, r.Storage.Out, addrs)
	if err != nil {
		return chunk.Addr{}, err
	}
	root := commit.Root{Tables: tables, ForeignKeys: r.ForeignKeys, Collation: r.Collation}
	addr, err := root.Write(ctx, r.Storage.Out)
	if err != nil {
		return chunk.Addr{}, err
	}
	r.Base, r.Changed = &RootValue{Addr: addr, tables: tables.Root, ForeignKeys: r.ForeignKeys, Collation: r.Collation},
		nil
	return addr, nil
}
