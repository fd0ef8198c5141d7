package files

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A failed sync of a directory is like that of a file: without a journal, its blocks then count as clean, and the next sync
// succeeds although the disk lacks the names. So each name that was new at a failure is given again. No manifest lists such
// a file, since one is written only after a sync has succeeded. So a crash on the way leaves only a stray.

// newNames has the files of a directory whose names are not durable yet.
type newNames struct {
	// syncing is held for a whole sync, since of two at once only one would learn of a failure.
	syncing parallel.SlowLock
	// away has, under syncing, the passing names of those that have yet to get their own back.
	away map[Name]Name

	mu sync.Mutex
	// inDoubt is true for a file that was there when a sync failed.
	inDoubt map[Name]bool
}

func (n *newNames) add(name Name) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.inDoubt[name] = false
}

func (n *newNames) forget(names ...Name) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range names {
		delete(n.inDoubt, name)
	}
}

func (n *newNames) list() (all, doubted []Name) {
	n.mu.Lock()
	defer n.mu.Unlock()
	all = slices.Collect(maps.Keys(n.inDoubt))
	return all, slices.DeleteFunc(slices.Clone(all), func(name Name) bool { return !n.inDoubt[name] })
}

func (n *newNames) doubtAll() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name := range n.inDoubt {
		n.inDoubt[name] = true
	}
}

// syncNames is the only sync of the directory.
func (d *Dir) syncNames() error {
	d.names.syncing.Lock()
	defer d.names.syncing.Unlock()
	all, doubted := d.names.list()
	for _, name := range doubted {
		if err := d.nameAgain(name); err != nil {
			return err
		}
	}
	if err := d.self.Sync(); err != nil {
		d.names.doubtAll()
		return err
	}
	d.names.forget(all...)
	return nil
}

func (d *Dir) nameAgain(name Name) error {
	passing, isAway := d.names.away[name]
	if !isAway {
		passing = Name{ID: d.lastID.Add(1), Kind: name.Kind}
		if err := d.fs.Rename(d.join(name.String()), d.join(passing.String())); errors.Is(err, fs.ErrNotExist) {
			return nil // it has just been released
		} else if err != nil {
			return err
		}
		d.names.away[name] = passing
	}
	err := d.fs.Rename(d.join(passing.String()), d.join(name.String()))
	if err == nil {
		delete(d.names.away, name)
	}
	return err
}
