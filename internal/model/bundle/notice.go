package bundle

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// maxNoticeRefs keeps routes, which list notices, small.
const maxNoticeRefs = 4

// Notice describes a shipment, so that a node can decide whether to take it.
type Notice struct {
	Reference
	// Refs are the refs that the commit is for. Nil means too many to list.
	Refs []reflog.Ref `cbor:",omitempty"`
	// IsCopy marks a stream of History, which goes only to the nodes that ask for it.
	IsCopy bool `cbor:",omitempty"`
	// Volume numbers the shipments into which such a stream is cut. Their IDs count up with it.
	Volume uint64 `cbor:",omitempty"`
	// Size is the bytes of the commit's new chunks, so the stream is seldom longer. It is zero if unknown.
	Size int64 `cbor:",omitempty"`
}

// NewNotice describes a shipment for some refs.
func NewNotice(shipment Reference, refs []reflog.Ref) Notice {
	if len(refs) > maxNoticeRefs {
		refs = nil
	}
	return Notice{Reference: shipment, Refs: refs}
}

// NoticeOf describes a shipment for the refs that an entry changes.
func NoticeOf(shipment Reference, entry *reflog.Entry) Notice {
	refs := make([]reflog.Ref, len(entry.Changes))
	for i, change := range entry.Changes {
		refs[i] = change.Ref
	}
	return NewNotice(shipment, refs)
}

// OfVolume describes another volume of the same copy.
func (n Notice) OfVolume(volume uint64) Notice {
	n.ID, n.Volume = n.ID-n.Volume+volume, volume
	return n
}

// Concerns reports whether the commit may be for a selected ref.
func (n Notice) Concerns(selected reflog.Selection) bool {
	if n.IsCopy {
		return false
	}
	if n.Refs == nil {
		return !selected.Partial || len(selected.Patterns) > 0
	}
	return slices.ContainsFunc(n.Refs, selected.Has)
}

// Overlaps reports whether the two commits may be for the same ref.
func (n Notice) Overlaps(other Notice) bool {
	return n.Refs == nil || other.Refs == nil ||
		slices.ContainsFunc(n.Refs, func(ref reflog.Ref) bool { return slices.Contains(other.Refs, ref) })
}
