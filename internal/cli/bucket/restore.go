package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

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

// oneBackup matches a URL that names a backup, and not the place of many.
var oneBackup = regexp.MustCompile(`^(.+)/(` + backupsDir + `/\d{8}T\d{6}Z-\d+)$`)

// Restore downloads a backup into a directory that is absent or empty, and verifies it. If that fails it leaves none of
// the files. The URL names one backup, or else the place whose latest is meant.
func Restore(ctx context.Context, url, dir string, progress func(httpapi.Progress)) (httpapi.Seeded, error) {
	base, name := url, latestName
	if parts := oneBackup.FindStringSubmatch(url); parts != nil {
		base, name = parts[1], parts[2]
	}
	p, err := open(base)
	if err != nil {
		return httpapi.Seeded{}, err
	}
	if err := store.RequireEmpty(dir); err != nil {
		return httpapi.Seeded{}, err
	}
	l, err := p.getList(ctx, name)
	if isAbsent(err) {
		return httpapi.Seeded{}, fmt.Errorf("there is no finished backup at %s", url)
	} else if err != nil {
		return httpapi.Seeded{}, err
	}
	locked, err := files.Lock(disk.System, dir)
	if err != nil {
		return httpapi.Seeded{}, err
	}
	if err = errors.Join(p.download(ctx, l.Files, dir, progress), locked.Close()); err == nil {
		err = verify(ctx, l, dir, progress)
	}
	if err != nil {
		for _, f := range slices.Backward(l.Files) {
			_ = os.Remove(filepath.Join(dir, f.Name))
		}
		return httpapi.Seeded{}, fmt.Errorf("nothing was restored: %w", err)
	}
	l.Dir = dir
	return l.Seeded, nil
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
func (p place) download(ctx context.Context, all []httpapi.File, dir string, progress func(httpapi.Progress)) error {
	var done atomic.Uint64
	for _, some := range [][]httpapi.File{all[:len(all)-1], all[len(all)-1:]} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(downloadsAtOnce)
		for _, f := range some {
			group.Go(func() error {
				defer func() { progress(httpapi.Progress{Done: done.Add(1), Total: uint64(len(all))}) }()
				return p.get(ctx, objectOf(f), func(r io.Reader) error { return save(filepath.Join(dir, f.Name), check(f, r)) })
			})
		}
		if err := errors.Join(group.Wait(), atomicfile.SyncDir(dir)); err != nil {
			return err
		}
	}
	return nil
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
func verify(ctx context.Context, l list, dir string, progress func(httpapi.Progress)) error {
	st, err := store.Open(store.Options{
		Dir: dir, Cluster: l.Cluster, Format: serial.Format{}, HistoryAsFound: true,
		Archives: func() bool { return true }, // it may be one, whose past no pass must take
	})
	if err != nil {
		return err
	}
	verified, err := st.Verify(ctx, func(done, total uint64) { progress(httpapi.Progress{Done: done, Total: total}) })
	verified.Add(st.RequireAll())
	if head := st.Head(); head.Mark != l.Mark {
		verified.Add(fmt.Errorf("it is at position %d, and its list says %d", head.Position, l.Position))
	}
	if err == nil && len(verified.Problems) > 0 {
		err = fmt.Errorf("the backup fails its check: %s", strings.Join(verified.Problems, "; "))
	}
	return errors.Join(err, st.Close())
}
