package bucket

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

// downloadsAtOnce is enough to fill a link where one connection to a bucket does not.
const downloadsAtOnce = 4

// download brings the files of one backup into a folder. That may have what an earlier try left, of any backup, so
// nothing in it is trusted: each file counts only by its hash, taken now.
type download struct {
	from place
	into *os.Root
}

// all fetches the last file, which is the manifest, once the others are durable. Without it no store opens. It goes on
// past damage, since the rest of the backup may be all that is left of the data.
func (d download) all(ctx context.Context, all []httpapi.File, progress func(httpapi.Progress)) (found store.Verified, _ error) {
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
		if err := errors.Join(group.Wait(), atomicfile.SyncDir(d.into.Name())); err != nil {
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
	entries, err := fs.ReadDir(d.into.FS(), ".")
	for _, entry := range slices.Backward(entries) { // the manifest first
		if !isWanted[entry.Name()] || !entry.Type().IsRegular() {
			err = errors.Join(err, d.into.RemoveAll(entry.Name()))
		}
	}
	return err
}

// file saves whatever the bucket has for a file. It calls the bucket's damaged only after it has read all of that.
func (d download) file(ctx context.Context, f httpapi.File) (damage, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	kept, isSound, err := d.complete(ctx, f, 0)
	if kept > 0 && !isSound && (err == nil || hasCode(err, minio.InvalidRange)) {
		_, isSound, err = d.complete(ctx, f, os.O_TRUNC)
	}
	switch {
	case isAbsent(err):
		return err, d.into.Remove(f.Name)
	case err == nil && !isSound:
		return fmt.Errorf("%s does not have its hash in %s", f.Name, d.from.url(objectOf(f))), nil
	}
	return nil, err
}

// complete adds what a file lacks of its size. kept is how much it had.
func (d download) complete(ctx context.Context, f httpapi.File, flags int) (kept int64, isSound bool, _ error) {
	file, err := d.into.OpenFile(f.Name, os.O_RDWR|os.O_CREATE|flags, 0o660)
	if err != nil {
		return 0, false, err
	}
	hash := sha256.New()
	if kept, err = io.Copy(hash, file); err == nil && kept < f.Size {
		err = d.from.getFrom(ctx, objectOf(f), kept, func(rest io.Reader) error {
			_, err := io.Copy(io.MultiWriter(file, hash), io.LimitReader(rest, f.Size-kept))
			return err
		})
	}
	// After a failed sync the cache has what the disk may lack, and the next sync would succeed.
	if unsaved := errors.Join(file.Sync(), file.Close()); unsaved != nil {
		return kept, false, errors.Join(unsaved, d.into.Remove(f.Name))
	}
	return kept, hex.EncodeToString(hash.Sum(nil)) == f.SHA256, err
}
