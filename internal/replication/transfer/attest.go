package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// Attestation is a primary's account of one position. A snapshot that a relay gives must agree with it.
type Attestation struct {
	Head reflog.Head
	// Refs is the SHA-256 of all live refs in order. The head's digest would not do, since sums can be made to collide.
	Refs  [sha256.Size]byte
	Start LogStart
}

// Primaries gives their word, in a way that no relay can alter.
type Primaries interface {
	Attest(ctx context.Context, position reflog.Position) (Attestation, error)
	DateLog(ctx context.Context, after reflog.Position) (LogStart, error)
}

// noPrimaries is for a voter, which has nobody above it.
type noPrimaries struct{}

func (noPrimaries) Attest(context.Context, reflog.Position) (Attestation, error) {
	return Attestation{}, errors.New("only a voter's snapshot will do")
}

func (noPrimaries) DateLog(context.Context, reflog.Position) (LogStart, error) {
	return LogStart{}, nil
}

// ErrNotAttested refuses a snapshot.
var ErrNotAttested = errors.New("the snapshot differs from what the primaries had at its position")

// Attest describes a position that the view's log has.
func Attest(ctx context.Context, view *store.View, position reflog.Position) (Attestation, error) {
	head, live, err := view.StateAt(ctx, position)
	if err != nil {
		return Attestation{}, err
	}
	a := Attestation{Head: head, Start: StartAfter(view, position)}
	for _, err := range summed(live, func(sum [sha256.Size]byte) error { a.Refs = sum; return nil }) {
		if err != nil {
			return Attestation{}, err
		}
	}
	return a, nil
}

// attested returns what the primaries say in place of a relay's header. The refs that it returns end with an error unless
// they are the true ones.
func attested(
	ctx context.Context, primaries Primaries, offered reflog.Head, live iter.Seq2[reflog.LiveRef, error],
) (snapshotHeader, iter.Seq2[reflog.LiveRef, error], error) {
	a, err := primaries.Attest(ctx, offered.Position)
	if err != nil {
		return snapshotHeader{}, nil, err
	}
	if a.Head.Mark != offered.Mark {
		return snapshotHeader{}, nil, ErrNotAttested
	}
	// After a later delete the primaries know only a bound. It matters only to a write that read an earlier position, and a
	// node that begins here has none.
	a.Head.LastTombstone = min(a.Head.LastTombstone, offered.LastTombstone)
	a.Head.MAC = cmp.Or(a.Head.MAC, offered.MAC) // they may have pruned the entry, and check a MAC when it is shown
	return snapshotHeader{Head: a.Head, Start: a.Start}, summed(live, func(sum [sha256.Size]byte) error {
		if sum != a.Refs {
			return ErrNotAttested
		}
		return nil
	}), nil
}

// summed passes on refs, and at last any error that atEnd finds with their hash.
func summed(live iter.Seq2[reflog.LiveRef, error], atEnd func([sha256.Size]byte) error) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		sum := sha256.New()
		var encoded []byte
		for ref, err := range live {
			encoded = ref.Append(encoded[:0])
			sum.Write(encoded)
			if !yield(ref, err) || err != nil {
				return
			}
		}
		if err := atEnd([sha256.Size]byte(sum.Sum(nil))); err != nil {
			yield(reflog.LiveRef{}, err)
		}
	}
}
