package bucket

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/files"
)

// downloadsAtOnce is enough to fill a link where one connection to a bucket does not.
const downloadsAtOnce = 4

// damagedDir gets the files of a backup that fails its check. There no node or promotion takes them for sound ones.
const damagedDir = "damaged"

// Restore downloads a backup into a directory that is absent or empty, and verifies it. If that fails it leaves no store
// there. The URL names one backup, or else the place whose highest is meant.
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
	err := store.RequireEmpty(dir)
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
		_ = l.forEachFile(func(name string) error { return os.RemoveAll(filepath.Join(dir, name)) })
		return httpapi.Seeded{}, fmt.Errorf("nothing was restored: %w", err)
	}
	if restored.Partial && !l.Partial { // lists did not always say so
		restored.Damage = cmp.Or(restored.Damage, "its node had only a part of the data")
	}
	if restored.Damage != "" {
		kept := filepath.Join(dir, damagedDir)
		return httpapi.Seeded{}, errors.Join(
			fmt.Errorf("nothing was restored: %s is damaged: %s. Its files are in %s%s",
				p.url(names[0]), restored.Damage, kept, p.adviseNext(names)),
			os.Mkdir(kept, 0o750),
			l.forEachFile(func(name string) error { return os.Rename(filepath.Join(dir, name), filepath.Join(kept, name)) }))
	}
	return restored, nil
}

// forEachFile begins with the manifest.
func (l list) forEachFile(do func(name string) error) (err error) {
	for _, f := range slices.Backward(l.Files) {
		err = errors.Join(err, do(f.Name))
	}
	return err
}

// fetch goes on past damage, since the rest of the backup may be all that is left of the data.
func (p place) fetch(ctx context.Context, l list, dir string, progress func(httpapi.Progress)) (httpapi.Seeded, error) {
	l.Dir = dir
	locked, err := files.Lock(disk.System, dir)
	if err != nil {
		return l.Seeded, err
	}
	verified, err := p.download(ctx, l.Files, dir, progress)
	if err = errors.Join(err, locked.Close()); err == nil && len(verified.Problems) == 0 {
		verified, err = verify(ctx, l, dir, progress)
	}
	if errors.Is(err, store.ErrCorrupt) {
		verified.Add(err)
		err = nil
	}
	l.Judge(verified)
	return l.Seeded, err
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

// download fetches the last file, which is the manifest, once the others are durable. Without it no store opens.
func (p place) download(
	ctx context.Context, all []httpapi.File, dir string, progress func(httpapi.Progress),
) (found store.Verified, _ error) {
	var mu sync.Mutex
	var done uint64
	for _, some := range [][]httpapi.File{all[:len(all)-1], all[len(all)-1:]} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(downloadsAtOnce)
		for _, f := range some {
			group.Go(func() error {
				damage, err := p.downloadFile(ctx, f, filepath.Join(dir, f.Name))
				mu.Lock()
				defer mu.Unlock()
				found.Add(damage)
				done++
				progress(httpapi.Progress{Done: done, Total: uint64(len(all))})
				return err
			})
		}
		if err := errors.Join(group.Wait(), atomicfile.SyncDir(dir)); err != nil {
			return found, err
		}
	}
	return found, nil
}

// downloadFile saves whatever the bucket has for a file.
func (p place) downloadFile(ctx context.Context, f httpapi.File, path string) (damage, err error) {
	hash := sha256.New()
	err = p.get(ctx, objectOf(f), func(r io.Reader) error {
		return save(path, io.TeeReader(io.LimitReader(r, f.Size), hash))
	})
	if isAbsent(err) {
		return err, nil
	} else if err == nil && hex.EncodeToString(hash.Sum(nil)) != f.SHA256 {
		return fmt.Errorf("%s does not have its hash in %s", f.Name, p.url(objectOf(f))), nil
	}
	return nil, err
}

func save(path string, content io.Reader) error {
	file, err := disk.System.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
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
