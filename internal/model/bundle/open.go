package bundle

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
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

func splitOpenable(bundle []byte) (made, list []byte, ok bool) {
	r := codec.NewReader(bundle)
	gotVersion, first, made, second, list := r.Byte(), r.Byte(), r.Bytes(), r.Byte(), r.Bytes()
	return made, list, gotVersion == version && first == patched && second == signposts && r.Close() == nil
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

// Open is Unpack for a reader that needs some of the chunks before the others. See patch.Open.
func Open(format chunk.Format, old chunk.Getter, bundle []byte) (opening *patch.Opening, err error) {
	err = codec.ErrMalformed
	if made, list, ok := splitOpenable(bundle); ok {
		opening, err = patch.Open(format, old, made, list)
	} else if made := shortPatch(bundle); made != nil {
		opening, err = patch.Open(format, old, made, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("open bundle: %w", err)
	}
	return opening, nil
}
