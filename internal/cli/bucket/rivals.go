package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

// A restored copy begins a later epoch, whose backups outrank all others, whether it replaces its cluster or is only a
// drill. If the cluster proves to be alive after that, the path has two histories, and only the operator knows which counts.

func rivalOf(epoch uint64) string { return path.Join(rivalsDir, fmt.Sprint(epoch)) }

// highestEpoch is that of the highest backup, or zero if there is none. It passes over a damaged list, which must not fail
// a seed. One that cannot be read may be sound, so that is an error.
func (p place) highestEpoch(ctx context.Context) (uint64, error) {
	names, err := p.lists(ctx)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		switch l, err := p.getList(ctx, name); {
		case isAbsent(err), errors.Is(err, errNoList):
		case err != nil:
			return 0, err
		case l.IsBackup():
			return l.Epoch.Number, nil
		}
	}
	return 0, nil
}

func (p place) noteRival(ctx context.Context, epoch uint64, name string) error {
	return p.put(ctx, rivalOf(epoch), strings.NewReader(name), int64(len(name)))
}

// checkUnrivalled fails if the highest backup, which has that name and epoch, cannot stand for its path.
func (p place) checkUnrivalled(ctx context.Context, name string, epoch uint64) error {
	const maxName = 256
	var rival []byte
	err := p.get(ctx, rivalOf(epoch), func(r io.Reader) (err error) {
		rival, err = io.ReadAll(io.LimitReader(r, maxName))
		return err
	})
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s has two histories, so name a backup: %s is of a promoted or restored copy, and %s of the "+
		"cluster that went on beside it. If that cluster has been retired, delete %s",
		p.url(""), p.url(name), p.url(string(rival)), p.url(rivalOf(epoch)))
}
