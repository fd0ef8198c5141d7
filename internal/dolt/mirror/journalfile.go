package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
)

// smallRead is the most that a poll of the journal reads, and is expected to take no time on any link.
const smallRead = 64 << 10

// maxURLTries is how many URLs of the journal one read tries.
const maxURLTries = 3

// journalFile is the journal of a Dolt server, as a journal.File.
type journalFile struct {
	*client
	// url is empty until the files are listed.
	url string
}

// listFiles returns the files of the source's store, or none if it does not list them.
func (c *client) listFiles(ctx context.Context) (_ []*remotesapi.WholeFile, err error) {
	defer c.contact.await()(&err)
	ctx, cancel := context.WithTimeout(c.authorized(ctx), callTimeout)
	defer cancel()
	reply, err := c.rpc.ListTableFiles(ctx, &remotesapi.ListRequest{Path: c.path})
	if err != nil && status.Code(err) != codes.Unimplemented {
		return nil, callFailed(err)
	}
	return reply.GetFiles(), nil
}

// hasCollected reports whether Dolt has ever collected the store. Only that puts files in the directory of its old
// generation: `dolt backup restore` and `dolt clone` make stores without one.
func (c *client) hasCollected(ctx context.Context) (bool, error) {
	files, err := c.listFiles(ctx)
	return slices.ContainsFunc(files, func(file *remotesapi.WholeFile) bool {
		location, err := url.Parse(file.Url)
		return err == nil && path.Base(path.Dir(location.Path)) == "oldgen"
	}), err
}

// find asks where the journal is, and fails with journal.ErrReplaced if there is none.
func (f *journalFile) find(ctx context.Context) error {
	files, err := f.listFiles(ctx)
	for _, file := range files {
		if file.Id == journal.FileID {
			f.url = file.Url
			return nil
		}
	}
	return cmp.Or(err, journal.ErrReplaced)
}

// ReadRange implements journal.File. Dolt answers alike to a range past the end and to a URL that has expired or is
// from before a restart. So a refusal means a shorter file only if the same URL then gives the first byte.
func (f *journalFile) ReadRange(ctx context.Context, start, end int64) (data []byte, size int64, err error) {
	f.retireLocators()
	for range maxURLTries {
		if f.url == "" {
			if err := f.find(ctx); err != nil {
				return nil, 0, err
			}
		}
		if data, size, err = f.ask(ctx, start, end); !isRefusal(err) {
			return data, size, err
		}
		if _, _, err = f.ask(ctx, 0, 1); !isRefusal(err) {
			return nil, 0, cmp.Or(err, journal.ErrReplaced)
		}
		f.url = ""
	}
	return nil, 0, err
}

func isRefusal(err error) bool {
	code, _ := errors.AsType[httpStatus](err)
	return code == http.StatusBadRequest || code == http.StatusForbidden || code == http.StatusNotFound ||
		code == http.StatusRequestedRangeNotSatisfiable
}

// AwaitSync implements journal.File. Dolt holds its store's lock from before it writes a root until it has synced it,
// and crashes if that fails. It also syncs the journal when it starts. Looking for a chunk that no file has takes
// that lock, and on an open stream it costs far less than asking for the root.
func (f *journalFile) AwaitSync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_, err := f.locate(ctx, noChunk)
	return err
}

func (f *journalFile) ask(ctx context.Context, start, end int64) ([]byte, int64, error) {
	if end-start <= smallRead {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, pollTimeout)
		defer cancel()
	}
	data, header, err := f.readRange(ctx, f.url, uint64(start), uint64(end))
	// Pieces also disagree if Dolt wrote over its padding between them. Those that agree with the first are of use.
	if err != nil && !errors.Is(err, errFileChanged) {
		return nil, 0, err
	}
	_, total, _ := strings.Cut(header.Get("Content-Range"), "/")
	size, err := strconv.ParseInt(total, 10, 64)
	if err != nil || size < end {
		return nil, 0, fmt.Errorf("%w: a download does not give its size", journal.ErrDamaged)
	}
	return data, size, nil
}
