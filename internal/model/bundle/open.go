package bundle

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// openableBytes is the patch of a dozen scattered rows. A shorter one unpacks in well under a millisecond.
const openableBytes = 512

// withSignposts returns the bundle of one patch. A long one can be opened, even if its list of signposts is empty.
func withSignposts(made, list []byte) []byte {
	bundle := appendPatch(nil, made)
	if len(made) < openableBytes && len(list) == 0 {
		return bundle
	}
	return codec.AppendBytes(append(bundle, signposts), list)
}

func splitOpenable(bundle []byte) (made []byte, guide patch.Guide, ok bool) {
	r := codec.NewReader(bundle)
	gotVersion, first, made, second, list := r.Byte(), r.Byte(), r.Bytes(), r.Byte(), r.Bytes()
	guide.Signposts, ok = list, gotVersion == version && first == patched && second == signposts
	if ok && r.More() {
		ok, guide.Leaves = r.Byte() == leaves, r.Bytes()
	}
	return made, guide, ok && r.Close() == nil
}

// NameLeaves adds the addresses of its leaves to a bundle of one patch, if it has enough of them. It returns any other as
// it is. contents is what the bundle unpacks to.
func NameLeaves(bundle []byte, contents *Contents) ([]byte, error) {
	made, _, ok := splitOpenable(bundle)
	if !ok {
		if made = shortPatch(bundle); made == nil {
			return bundle, nil
		}
	}
	list, named, err := patch.NameLeaves(made, patch.Result{Chunks: contents.Chunks, Edits: contents.Edits})
	if named == nil {
		return bundle, err
	}
	return codec.AppendBytes(append(withSignposts(made, list), leaves), named), nil
}

// Sum is what an entry says of its bundle. It is zero unless that names its leaves, since the hash of the commit proves all
// that is made at once.
func Sum(bundle []byte) (sum reflog.BundleSum) {
	if _, guide, ok := splitOpenable(bundle); ok && len(guide.Leaves) > 0 {
		hash := sha256.Sum256(bundle)
		copy(sum[:], hash[:])
	}
	return sum
}

// IsVouchedFor reports whether a bundle names its leaves, and is the one that an entry with this sum means.
func IsVouchedFor(bundle []byte, sum reflog.BundleSum) bool {
	return sum != reflog.BundleSum{} && sum == Sum(bundle)
}

// UnpackButLeaves is Unpack for a bundle that IsVouchedFor. It keeps the scripts of the leaves.
func UnpackButLeaves(ctx context.Context, format chunk.Format, old chunk.Getter, bundle []byte) (patch.Result, error) {
	made, guide, _ := splitOpenable(bundle)
	return patch.ApplyButLeaves(ctx, format, old, made, guide.Leaves)
}

// IsWorthOpening reports whether a bundle is meant for Open. It then consists of one long patch and its signposts.
func IsWorthOpening(bundle []byte) bool {
	_, _, ok := splitOpenable(bundle)
	return ok
}

// shortPatch returns nil unless the bundle is one patch without signposts.
func shortPatch(bundle []byte) []byte {
	r := codec.NewReader(bundle)
	gotVersion, kind, made := r.Byte(), r.Byte(), r.Bytes()
	if gotVersion != version || kind != patched || len(made) >= openableBytes || r.Close() != nil {
		return nil
	}
	return made
}

// IsShort reports whether a bundle is the patch of a few rows.
func IsShort(bundle []byte) bool { return shortPatch(bundle) != nil }

// Open is Unpack for a reader that needs some of the chunks before the others: see patch.Open.
// It keeps the scripts of the leaves only if the bundle has the given sum, which may be zero.
func Open(format chunk.Format, old chunk.Getter, bundle []byte, sum reflog.BundleSum) (opening *patch.Opening, err error) {
	err = codec.ErrMalformed
	if made, guide, ok := splitOpenable(bundle); ok {
		guide.KeepScripts = IsVouchedFor(bundle, sum)
		opening, err = patch.Open(format, old, made, guide)
	} else if made := shortPatch(bundle); made != nil {
		opening, err = patch.Open(format, old, made, patch.Guide{})
	}
	if err != nil {
		return nil, fmt.Errorf("open bundle: %w", err)
	}
	return opening, nil
}
