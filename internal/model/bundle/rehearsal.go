package bundle

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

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

// Rehearsal is a short bundle that was unpacked ahead of its turn, as far as it could be. See patch.Rehearsal.
type Rehearsal struct{ patch *patch.Rehearsal }

// State is the refs and chunks that a node has so far.
type State interface {
	chunk.Getter
	Ref(reflog.Ref) (reflog.State, error)
}

// Rehearse takes the bundle that will move a ref on from a target, which the ref need not have reached yet.
func Rehearse(ctx context.Context, format chunk.Format, now State, bundle []byte, ref reflog.Ref, from chunk.Addr) Rehearsal {
	state, err := now.Ref(ref)
	if made := shortPatch(bundle); err == nil && made != nil && state.Exists() {
		return Rehearsal{patch.Rehearse(ctx, format, now, made, from, state.Target)}
	}
	return Rehearsal{}
}

// Finish returns what Unpack would, or else false, as the zero Rehearsal always does. It may be called once.
func (r Rehearsal) Finish(ctx context.Context, old chunk.Getter) (_ Contents, ok bool) {
	if r.patch == nil {
		return Contents{}, false
	}
	made, err := r.patch.Finish(ctx, old)
	return Contents{}.after(made), err == nil
}
