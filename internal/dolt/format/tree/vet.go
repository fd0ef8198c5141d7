package tree

import (
	"bytes"
	"context"
	"errors"
)

// ErrMisplaced is for a tree in which a search could miss a key.
var ErrMisplaced = errors.New("keys that are out of place")

// Vetting checks a tree from elsewhere by an earlier version that is known to be sound. It reads only the nodes that the
// two do not share.
type Vetting struct {
	// AnyOrder is for a tree whose readers check the order themselves. Its inner keys must still be those of their subtrees.
	AnyOrder bool
	// Lost and Gained get the entries that only the earlier version has, and only the later.
	Lost, Gained func(Entry) error
}

// Run is like a Differ that believes nothing of the later tree. That takes a key only if it is not above the next of the
// earlier tree, and so is below all that is shared afterwards. It is thus enough to compare it with the key before it.
func (v Vetting) Run(ctx context.Context, sound, later Tree) error {
	d := newDiffer(sound, later)
	var passed []byte
	for {
		from, fromLevel := d.from.head()
		to, toLevel := d.to.head()
		var err error
		switch {
		case fromLevel < 0 && toLevel < 0:
			return nil
		case fromLevel == toLevel && d.skipIdentical(&passed):
		case fromLevel > 0 && fromLevel >= toLevel:
			err = d.from.descend(ctx)
		case toLevel > 0:
			if err = d.to.descend(ctx); err == nil {
				err = d.checkLastKey(ctx, to.Key)
			}
		default:
			var taken Difference
			if taken, err = d.take(ctx, from, to); err == nil && taken.From.Key != nil {
				err = v.Lost(taken.From)
			}
			if err == nil && taken.To.Key != nil {
				err, passed = v.gain(ctx, d.compare, passed, to), to.Key
			}
		}
		if err != nil {
			return err
		}
	}
}

func (v Vetting) gain(ctx context.Context, compare Compare, passed []byte, entry Entry) error {
	if passed != nil && !v.AnyOrder {
		if order, err := compare(ctx, passed, entry.Key); err != nil {
			return err
		} else if order >= 0 {
			return ErrMisplaced
		}
	}
	return v.Gained(entry)
}

// skipIdentical is skipShared that also compares the keys and the counts of subtrees. It sets the last key that it passes.
func (d *Differ) skipIdentical(passed *[]byte) bool {
	count, a, b := d.from.sharedWith(&d.to), d.from.top(), d.to.top()
	for i := 0; i < count && a.node.level > 0; i++ {
		if !bytes.Equal(a.node.keys.at(a.index+i), b.node.keys.at(b.index+i)) || a.node.under(a.index+i) != b.node.under(b.index+i) {
			count = i
		}
	}
	if count > 0 {
		*passed = b.node.keys.at(b.index + count - 1)
		d.from.skipSome(count)
		d.to.skipSome(count)
	}
	return count > 0
}

// checkLastKey takes the key by which the later side has just descended.
func (d *Differ) checkLastKey(ctx context.Context, inParent []byte) error {
	n := d.to.top().node
	if n.count == 0 {
		return ErrMisplaced
	}
	if order, err := d.compare(ctx, n.keys.at(n.count-1), inParent); order == 0 || err != nil {
		return err
	}
	return ErrMisplaced
}
