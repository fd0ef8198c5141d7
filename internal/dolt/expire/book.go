package expire

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// book is a voter's ledgers, and the clock by which they go. That clock runs with the process's monotonic one, and
// between two processes with the group's uptime. So it may lose time, and no wall clock can make it gain any.
type book struct {
	Epoch   reflog.Epoch
	Ledgers map[access.Pattern]*ledger
	// Now and Uptime are those of the last moment.
	Now, Uptime time.Duration
	// readAt is when that was. It is zero if it was in an earlier process.
	readAt time.Time
}

// advance brings the book up to a view that has all confirmed changes, with ages that were read after it was opened.
func (b *book) advance(ctx context.Context, view repo.View, ages repo.Ages, rules *access.Policy) error {
	now := time.Now()
	switch epoch := view.Head().Epoch; {
	case b.Ledgers == nil || b.Epoch != epoch:
		*b = book{Epoch: epoch, Ledgers: map[access.Pattern]*ledger{}}
	case b.readAt.IsZero(): // one step may have been under way, and the next has time from before it too
		b.Now += max(0, ages.Uptime-b.Uptime-2*repo.MaxUptimeStep)
	default:
		b.Now += now.Sub(b.readAt)
	}
	b.Uptime, b.readAt = ages.Uptime, now
	maps.DeleteFunc(b.Ledgers, func(pattern access.Pattern, _ *ledger) bool {
		_, holds := rules.Expiry(pattern)
		return !holds
	})
	for _, rule := range rules.Expiries {
		l, err := b.Ledgers[rule.Pattern].catchUp(ctx, moment{view, ages, b.Now}, rule)
		if err != nil {
			return err
		}
		b.Ledgers[rule.Pattern] = l
	}
	return nil
}

func (b *book) save(path string) error {
	var data bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&data, gzip.BestSpeed) // only a wrong level fails
	if err := errors.Join(gob.NewEncoder(packer).Encode(b), packer.Close()); err != nil {
		return err
	}
	return atomicfile.Write(path, data.Bytes(), 0o600)
}

func loadBook(path string) (b book, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return book{}, err
	}
	defer file.Close()
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return book{}, err
	}
	data, err := io.ReadAll(unpacker) // the checksum comes last
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&b)
	}
	if err != nil {
		return book{}, err
	}
	return b, nil
}
