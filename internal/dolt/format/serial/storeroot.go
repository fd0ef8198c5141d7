package serial

import "encoding/binary"

// DecodeStoreRoot returns the root node of the map from ref names to their targets, which a STRT message embeds.
// It is empty if there are no refs.
func DecodeStoreRoot(data []byte) ([]byte, error) {
	var r reader
	refs := r.bytes(r.openAs(KindStoreRoot, data), 0)
	return refs, r.err
}

// EncodeStoreRoot undoes DecodeStoreRoot.
func EncodeStoreRoot(refs []byte) []byte {
	b := newBuilder(64 + len(refs))
	embedded := b.CreateByteVector(refs)
	b.StartObject(KindStoreRoot.slots())
	b.set(0, embedded)
	return b.finish(KindStoreRoot)
}

// WithTrailer appends bytes to a message, and then their length. No field points at them,
// so they change the message's address and nothing that Dolt reads.
func WithTrailer(message, trailer []byte) []byte {
	message = binary.BigEndian.AppendUint32(append(message, trailer...), uint32(len(trailer)))
	frame(message)
	return message
}

// Trailer returns what WithTrailer added. For any other message the result means nothing.
func Trailer(message []byte) []byte {
	end := len(message) - 4
	if end < 0 || uint64(binary.BigEndian.Uint32(message[end:])) > uint64(end) {
		return nil
	}
	return message[end-int(binary.BigEndian.Uint32(message[end:])) : end]
}
