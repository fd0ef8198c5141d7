package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/files"
)

// In these folders no node or promotion takes the files of a backup for sound ones.
const (
	// unfinishedDir has them until they have passed their check.
	unfinishedDir = store.UnfinishedRestore
	// damagedDir gets them if they fail it.
	damagedDir = "damaged"
)

// Restore downloads a backup into a directory that is absent or empty, and verifies it. If that fails it leaves no store
// there, and the next one goes on with what has arrived. The URL names one backup, or else the place whose highest is meant.
func Restore(ctx context.Context, url, dir string, progress func(httpapi.Progress)) (httpapi.Seeded, error) {
	base, names := url, []string(nil)
	if parts := oneBackup.FindStringSubmatch(url); parts != nil {
		base, names = parts[1], parts[2:]
	}
	return within(ctx, base, defaultPatience, func(ctx context.Context, p place) (httpapi.Seeded, error) {
		return p.restore(ctx, names, dir, progress)
	})
}

// restore takes the highest backup unless names has one.
func (p place) restore(ctx context.Context, names []string, dir string, progress func(httpapi.Progress)) (httpapi.Seeded, error) {
	url, isNamed := p.url(path.Join(names...)), names != nil
	err := store.RequireEmpty(dir, append(movedEarly(dir), unfinishedDir)...)
	if err == nil && !isNamed {
		names, err = p.fromHighest(ctx)
	}
	if err != nil {
		return httpapi.Seeded{}, err
	} else if len(names) == 0 {
		names = []string{latestName}
	}
	l, err := p.getList(ctx, names[0])
	if isAbsent(err) || err == nil && len(l.Files) == 0 {
		return httpapi.Seeded{}, fmt.Errorf("there is no finished backup at %s", url)
	} else if err != nil {
		return httpapi.Seeded{}, err
	} else if err := l.check(); err != nil {
		return httpapi.Seeded{}, fmt.Errorf("%s is no backup that this release can read: %w", p.url(names[0]), err)
	}
	if !isNamed {
		if err := p.checkUnrivalled(ctx, names[0], l.Epoch.Number); err != nil {
			return httpapi.Seeded{}, err
		}
	}
	restored, err := p.fetch(ctx, l, dir, progress)
	if err != nil {
		return httpapi.Seeded{}, fmt.Errorf("nothing was restored: %w", err)
	} else if restored.Damage != "" {
		return httpapi.Seeded{}, fmt.Errorf("nothing was restored: %s is damaged: %s. Its files are in %s%s",
			p.url(names[0]), restored.Damage, filepath.Join(dir, damagedDir), p.adviseNext(names))
	}
	return restored, nil
}

// fetch leaves the files in dir if they are sound, and otherwise in one of its two folders.
func (p place) fetch(ctx context.Context, l list, dir string, progress func(httpapi.Progress)) (restored httpapi.Seeded, err error) {
	l.Dir = dir
	// A new directory gets its owner at once, since the next try goes by that if this one is killed.
	var locked *files.Dir
	err = atomicfile.KeepOwner(dir, func() (err error) {
		locked, err = files.Lock(disk.System, dir)
		return err
	})
	if locked != nil {
		defer func() { err = errors.Join(err, locked.Close()) }()
	}
	if err == nil { // another may have filled it before the lock
		err = store.RequireEmpty(dir, append(movedEarly(dir), unfinishedDir)...)
	}
	if err != nil {
		return l.Seeded, err
	}
	err = atomicfile.KeepOwnerOfAll(dir, func() (err error) {
		restored, err = p.fetchLocked(ctx, l, dir, progress)
		return err
	})
	return restored, err
}

// movedEarly lists the files that a finish which was interrupted has taken out of their folder.
func movedEarly(dir string) (names []string) {
	left, _ := disk.System.List(filepath.Join(dir, unfinishedDir))
	if !slices.ContainsFunc(left, func(name string) bool { return store.Owns(name) && !files.IsNumbered(name) }) { // the manifest
		return nil
	}
	names, _ = disk.System.List(dir) // what is not listed makes the directory count as not empty
	return slices.DeleteFunc(names, func(name string) bool { return !files.IsNumbered(name) })
}

func (p place) fetchLocked(ctx context.Context, l list, dir string, progress func(httpapi.Progress)) (httpapi.Seeded, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return l.Seeded, err
	}
	defer root.Close()
	for _, name := range movedEarly(dir) {
		if err := root.Rename(name, filepath.Join(unfinishedDir, name)); err != nil {
			return l.Seeded, err
		}
	}
	verified, err := p.fetchUnfinished(ctx, l, root, progress)
	if err != nil {
		return l.Seeded, fmt.Errorf("%w. What has arrived is in %s, and the same command goes on from there",
			err, filepath.Join(dir, unfinishedDir))
	}
	isListedPartial := l.Partial
	if l.Judge(verified); l.Partial && !isListedPartial { // lists did not always say so
		l.Damage = cmp.Or(l.Damage, "its node had only a part of the data")
	}
	if l.Damage != "" {
		return l.Seeded, root.Rename(unfinishedDir, damagedDir)
	}
	return l.Seeded, finish(root, l.Files[len(l.Files)-1].Name)
}

func (p place) fetchUnfinished(ctx context.Context, l list, root *os.Root, progress func(httpapi.Progress)) (store.Verified, error) {
	if err := root.MkdirAll(unfinishedDir, 0o750); err != nil { // it refuses a link that leads elsewhere
		return store.Verified{}, err
	}
	unfinished := filepath.Join(root.Name(), unfinishedDir)
	verified, err := download{from: p, fs: disk.System, dir: unfinished}.all(ctx, l.Files, progress)
	if err == nil && len(verified.Problems) == 0 {
		verified, err = verify(ctx, l, unfinished, progress)
	}
	if errors.Is(err, store.ErrCorrupt) {
		verified.Add(err)
		err = nil
	}
	return verified, err
}

// finish moves the files out of their folder. The manifest goes once the others are durable, and makes dir a store.
func finish(dir *os.Root, manifest string) error {
	moveOut := func(name string) error { return dir.Rename(filepath.Join(unfinishedDir, name), name) }
	entries, err := fs.ReadDir(dir.FS(), unfinishedDir)
	for _, entry := range entries {
		if err == nil && files.IsNumbered(entry.Name()) {
			err = moveOut(entry.Name())
		}
	}
	if err = cmp.Or(err, atomicfile.SyncDir(dir.Name())); err != nil {
		return err
	}
	if err := moveOut(manifest); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncDir(dir.Name()), dir.RemoveAll(unfinishedDir))
}

// check keeps a list from naming a file outside the directory.
func (l list) check() error {
	if l.Format != listFormat {
		return fmt.Errorf("it has format %d", l.Format)
	}
	for _, f := range l.Files {
		if !store.Owns(f.Name) || f.Size <= 0 {
			return fmt.Errorf("it lists a file %q of %d bytes", f.Name, f.Size)
		}
	}
	if n := len(l.Files); n == 0 || files.IsNumbered(l.Files[n-1].Name) {
		return errors.New("it does not end with a manifest")
	}
	return nil
}

// verify finds what hashes of files cannot: damage that the node had before they were taken.
func verify(ctx context.Context, l list, dir string, progress func(httpapi.Progress)) (store.Verified, error) {
	st, err := store.Open(store.Options{Dir: dir, Cluster: l.Cluster, Format: serial.Format{}, HistoryAsFound: true})
	if err != nil {
		return store.Verified{}, err
	}
	verified, err := st.VerifyBackup(ctx, httpapi.Counting(progress))
	if head := st.Head(); head.Mark != l.Mark {
		verified.Add(fmt.Errorf("it is at position %d, and its list says %d", head.Position, l.Position))
	}
	return verified, errors.Join(err, st.Close())
}
