package bucket

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

// downloadsAtOnce is enough to fill a link where one connection to a bucket does not.
const downloadsAtOnce = 4

// download brings the files of one backup into a folder. That may have what an earlier try left, of any backup, so
// nothing in it is trusted: each file is made afresh, and counts only by its hash. What is read from an old one may be
// in the page cache alone, after a failed sync whose process did not live to tell.
type download struct {
	from place
	fs   disk.FS
	dir  string
}

// all starts over if the disk has no room for what an earlier try left, beside the copies of that.
func (d download) all(ctx context.Context, all []httpapi.File, progress func(httpapi.Progress)) (store.Verified, error) {
	left, err := d.fs.List(d.dir)
	if err != nil {
		return store.Verified{}, err
	}
	found, err := d.inOrder(ctx, all, progress)
	if len(left) == 0 || !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return found, err
	}
	if err := d.removeAllBut(nil); err != nil {
		return found, err
	}
	return d.inOrder(ctx, all, progress)
}

// inOrder fetches the last file, which is the manifest, once the others are durable. Without it no store opens. It goes on
// past damage, since the rest of the backup may be all that is left of the data.
func (d download) inOrder(ctx context.Context, all []httpapi.File, progress func(httpapi.Progress)) (found store.Verified, _ error) {
	others, manifest := all[:len(all)-1], all[len(all)-1:]
	if err := d.removeAllBut(others); err != nil {
		return found, err
	}
	var mu sync.Mutex
	var done uint64
	for _, some := range [][]httpapi.File{others, manifest} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(downloadsAtOnce)
		for _, f := range some {
			group.Go(func() error {
				damage, err := d.file(ctx, f)
				mu.Lock()
				defer mu.Unlock()
				found.Add(damage)
				done++
				progress(httpapi.Progress{Done: done, Total: uint64(len(all))})
				return err
			})
		}
		if err := errors.Join(group.Wait(), disk.SyncDir(d.fs, d.dir)); err != nil {
			return found, err
		}
	}
	return found, nil
}

func (d download) removeAllBut(wanted []httpapi.File) error {
	isWanted := map[string]bool{}
	for _, f := range wanted {
		isWanted[f.Name] = true
	}
	names, err := d.fs.List(d.dir)
	for _, name := range slices.Backward(names) { // the manifest first
		path := filepath.Join(d.dir, name)
		if info, unseen := d.fs.Stat(path); !isWanted[name] || unseen != nil || !info.Mode().IsRegular() {
			err = errors.Join(err, d.fs.RemoveAll(path))
		}
	}
	return err
}

// file saves whatever the bucket has for a file. It calls the bucket's damaged only after it has read all of that afresh.
func (d download) file(ctx context.Context, f httpapi.File) (damage, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	path := filepath.Join(d.dir, f.Name)
	var earlier io.Reader = bytes.NewReader(nil)
	if old, err := d.fs.Open(path); err == nil {
		defer old.Close()
		earlier = readablePart{old}
	}
	isSound, err := d.write(ctx, f, earlier)
	if !isSound && (err == nil || hasCode(err, minio.InvalidRange)) {
		isSound, err = d.write(ctx, f, bytes.NewReader(nil))
	}
	switch {
	case isAbsent(err):
		return err, d.fs.Remove(path)
	case err == nil && !isSound:
		return fmt.Errorf("%s does not have its hash in %s", f.Name, d.from.url(objectOf(f))), nil
	}
	return nil, err
}

// write makes a new file of what had arrived earlier, and of the rest from the bucket.
func (d download) write(ctx context.Context, f httpapi.File, earlier io.Reader) (isSound bool, _ error) {
	file, err := d.fs.Create(filepath.Join(d.dir, f.Name))
	if err != nil {
		return false, err
	}
	hash := sha256.New()
	hashed := io.MultiWriter(file, hash)
	kept, err := io.Copy(hashed, io.LimitReader(earlier, f.Size))
	if err == nil && kept < f.Size {
		err = d.from.getFrom(ctx, objectOf(f), kept, func(rest io.Reader) error {
			_, err := io.Copy(hashed, io.LimitReader(rest, f.Size-kept))
			return err
		})
	}
	if unsaved := errors.Join(file.Sync(), file.Close()); unsaved != nil {
		return false, unsaved
	}
	return hex.EncodeToString(hash.Sum(nil)) == f.SHA256, err
}

// readablePart ends where a file can no longer be read, since the bucket has the rest.
type readablePart struct{ file io.Reader }

func (r readablePart) Read(p []byte) (int, error) {
	n, err := r.file.Read(p)
	if err != nil {
		err = io.EOF
	}
	return n, err
}
