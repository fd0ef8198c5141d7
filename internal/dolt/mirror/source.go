package mirror

import (
	"context"
	"errors"
	"net/url"
	"path"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Source is where a database is copied from. It prints without its password.
type Source struct{ url url.URL }

// ParseSource reads http(s)://[USER:PASSWORD@]HOST[:PORT]/DATABASE or file:///PATH. Its errors never repeat the text.
func ParseSource(text string) (Source, error) {
	const forms = "write http://[USER:PASSWORD@]HOST:PORT/DATABASE, the same with https, or file:///ABSOLUTE/PATH"
	u, err := url.Parse(text)
	switch {
	case err != nil || u.RawQuery != "" || u.Fragment != "":
		return Source{}, errors.New("the source is not a plain URL: " + forms + ", with %XX for special characters")
	case u.Scheme == "file" && u.Host == "" && u.User == nil && path.IsAbs(u.Path):
	case (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" && strings.Trim(u.Path, "/") != "" &&
		!strings.Contains(u.Path, "@"):
	default:
		return Source{}, errors.New("the source is not a Dolt remote's URL: " + forms)
	}
	return Source{url.URL{Scheme: u.Scheme, User: u.User, Host: u.Host, Path: path.Clean(u.Path)}}, nil
}

// String is the URL without credentials.
func (s Source) String() string {
	s.url.User = nil
	return s.url.String()
}

// store is an open source.
type store interface {
	ingest.Source
	// Root is the address of the store root now. It must not be called during a Fetch.
	Root(ctx context.Context) (chunk.Addr, error)
	// Lacks returns those of addrs that the source does not have.
	Lacks(ctx context.Context, addrs []chunk.Addr) (map[chunk.Addr]bool, error)
	Close() error
}

func (s Source) open(secret []byte, contact *contact) (store, error) {
	if s.url.Scheme != "file" {
		plain, err := s.decrypted(secret)
		if err != nil {
			return nil, err
		}
		return dial(plain.url, contact)
	}
	dir, err := tablefile.OpenDir(s.url.Path)
	if err != nil {
		return nil, err
	}
	return fileStore{dir, dir.Record}, nil
}

type fileStore struct {
	*tablefile.Dir
	ingest.Local
}

func (f fileStore) Root(context.Context) (chunk.Addr, error) {
	err := f.Reload()
	return f.Dir.Root(), err
}

func (f fileStore) Lacks(ctx context.Context, addrs []chunk.Addr) (map[chunk.Addr]bool, error) {
	absent := make(map[chunk.Addr]bool)
	for _, addr := range addrs {
		if _, err := f.Record(ctx, addr); chunk.IsMissing(err) {
			absent[addr] = true
		} else if err != nil {
			return nil, err
		}
	}
	return absent, nil
}

// oneByOne reads single chunks of a source, at a round trip each.
type oneByOne struct{ ingest.Source }

func (o oneByOne) Get(ctx context.Context, addr chunk.Addr) (data []byte, err error) {
	err = ingest.FetchAll(ctx, o.Source, []chunk.Addr{addr}, func(record tablefile.Record) error {
		data = record.Data
		return nil
	})
	return data, err
}
