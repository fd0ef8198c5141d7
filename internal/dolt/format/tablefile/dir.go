package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A manifest is one line: store-version:format:lock:root:generation, then :file-id:chunk-count for each file.
const (
	manifestName    = "manifest"
	manifestHeader  = 5
	maxManifestSize = 4 << 20
)

// Dir is a store as a file:// remote or backup holds it. Reads may be concurrent, but not with Reload or Close.
// It opens only the manifest and files named like an address, follows no link out of the directory,
// and puts nothing of their content in an error.
type Dir struct {
	dir   *os.Root
	root  chunk.Addr
	files map[string]dirFile
}

type dirFile struct {
	*File
	handle *os.File
}

// OpenDir opens the store at path.
func OpenDir(path string) (*Dir, error) {
	dir, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{dir: dir, files: make(map[string]dirFile)}
	if err := d.Reload(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Reload reads the manifest again, and opens the files that are new. The path may lead to another directory by now.
// A file is named by its content, so those that are open stay valid.
func (d *Dir) Reload() error {
	dir, err := os.OpenRoot(d.dir.Name())
	if err != nil {
		return err
	}
	_ = d.dir.Close() // it was only read
	d.dir = dir
	root, ids, err := d.readManifest()
	if err != nil {
		return err
	}
	for id := range ids {
		if _, open := d.files[id]; !open {
			if err := d.openFile(id); err != nil {
				return fmt.Errorf("file %s of the store: %w", id, err)
			}
		}
	}
	for id, file := range d.files {
		if !ids[id] {
			err = errors.Join(err, file.handle.Close())
			delete(d.files, id)
		}
	}
	d.root = root
	return err
}

func (d *Dir) readManifest() (root chunk.Addr, ids map[string]bool, err error) {
	handle, _, err := d.openRegular(manifestName)
	if err != nil {
		return root, nil, fmt.Errorf("%s is not a Dolt remote; make one with `dolt push` or `dolt backup`: %w",
			d.dir.Name(), err)
	}
	defer handle.Close()
	text, err := io.ReadAll(io.LimitReader(handle, maxManifestSize))
	if err != nil {
		return root, nil, err
	}
	return parseManifest(string(text))
}

func parseManifest(text string) (root chunk.Addr, ids map[string]bool, err error) {
	fields := strings.Split(strings.TrimSpace(text), ":")
	unreadable := malformed("the store's manifest is not in Dolt's form")
	if len(fields) < manifestHeader-1 {
		return root, nil, unreadable
	}
	if root, err = chunk.ParseAddr(fields[3]); err != nil {
		return root, nil, unreadable
	}
	if err := serial.CheckFormat(fields[1], fields[0]); err != nil {
		return root, nil, err
	}
	if len(fields) < manifestHeader || (len(fields)-manifestHeader)%2 != 0 {
		return root, nil, unreadable
	}
	ids = make(map[string]bool)
	for i := manifestHeader; i < len(fields); i += 2 {
		if fields[i] == journal.FileID {
			return root, nil, fmt.Errorf("%w: this is a database's own directory; push it to a file:// remote, "+
				"or serve it with a remotesapi port", serial.ErrUnsupported)
		}
		if _, err := chunk.ParseAddr(fields[i]); err != nil {
			return root, nil, unreadable
		}
		ids[fields[i]] = true
	}
	return root, ids, nil
}

// openRegular does not wait for the writer of a named pipe.
func (d *Dir) openRegular(name string) (*os.File, int64, error) {
	handle, err := d.dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := handle.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", name)
	}
	if err != nil {
		return nil, 0, errors.Join(err, handle.Close())
	}
	return handle, info.Size(), nil
}

func (d *Dir) openFile(id string) error {
	handle, size, err := d.openRegular(id)
	if errors.Is(err, fs.ErrNotExist) {
		handle, size, err = d.openRegular(id + ArchiveSuffix)
	}
	if err != nil {
		return err
	}
	file, err := Open(handle, size)
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	d.files[id] = dirFile{file, handle}
	return nil
}

// Root is the address of the store root, or zero if the store is empty.
func (d *Dir) Root() chunk.Addr { return d.root }

// Record returns a chunk in both its forms, or a *chunk.MissingError.
func (d *Dir) Record(_ context.Context, addr chunk.Addr) (Record, error) {
	for id, file := range d.files {
		if record, found, err := file.Find(addr); err != nil {
			return Record{}, fmt.Errorf("file %s of the store: %w", id, err)
		} else if found {
			return record, nil
		}
	}
	return Record{}, chunk.Missing(addr)
}

// Get implements chunk.Getter.
func (d *Dir) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	record, err := d.Record(ctx, addr)
	return record.Data, err
}

// Refs returns the targets of the branches and tags, by their full names.
func (d *Dir) Refs(ctx context.Context) (map[string]chunk.Addr, error) {
	all, err := commit.LoadRefs(ctx, tree.Source{Chunks: d}, d.root)
	if err != nil {
		return nil, err
	}
	refs := make(map[string]chunk.Addr)
	for entry, err := range all.All(ctx) {
		if err != nil {
			return nil, err
		}
		if _, carried := refname.Short(string(entry.Key)); carried {
			refs[string(entry.Key)] = chunk.Addr(entry.Value)
		}
	}
	return refs, nil
}

// Close closes the files.
func (d *Dir) Close() error {
	err := d.dir.Close()
	for _, file := range d.files {
		err = errors.Join(err, file.handle.Close())
	}
	return err
}
