package serial

import (
	"cmp"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Signer is who did something, and when, to the millisecond.
type Signer struct {
	Name, Email string
	Time        time.Time
}

// Commit is a DCMT message.
type Commit struct {
	// Root is the address of a RootValue.
	Root chunk.Addr
	// Height is 1 without parents, else one more than the highest parent's.
	Height  uint64
	Parents []chunk.Addr
	// Closure is the root of the set of all ancestors, or zero without parents.
	Closure           chunk.Addr
	Author, Committer Signer
	Message           string
	Signature         string
	Landmark          Landmark
	Mark              Mark
	// Notes is zero unless the Mark is Noted.
	Notes Notes
	// Latest is no earlier than the Committer's time, of this commit and of each ancestor that its Landmark neither is
	// nor reaches. It is zero without a Landmark, and if that is not known, as in the commits of earlier releases.
	Latest time.Time
}

// DecodeCommit reads a DCMT message.
func DecodeCommit(data []byte) (Commit, error) {
	var r reader
	o := r.openAs(KindCommit, data)
	c := Commit{
		Root: r.addr(o, 0), Height: r.uint64(o, 1), Closure: r.addr(o, 3),
		Author:  Signer{Name: r.string(o, 4), Email: r.string(o, 5), Time: r.time(o, 8)},
		Message: r.string(o, 6), Signature: r.string(o, 9),
	}
	r.landmark(o, 0, &c)
	c.Committer = Signer{
		Name: cmp.Or(r.string(o, 10), c.Author.Name), Email: cmp.Or(r.string(o, 11), c.Author.Email),
		Time: r.time(o, 7),
	}
	for b := r.addrs(o, 2); len(b) > 0; b = b[chunk.AddrSize:] {
		c.Parents = append(c.Parents, chunk.Addr(b))
	}
	return c, r.err
}

// DecodeCommitRoot reads only the Root of a DCMT message.
func DecodeCommitRoot(data []byte) (chunk.Addr, error) {
	var r reader
	root := r.addr(r.openAs(KindCommit, data), 0)
	return root, r.err
}

// Encode writes a DCMT message.
func (c *Commit) Encode() []byte {
	b := newBuilder(512 + len(c.Message))
	b.landmark(c)
	parentAddrs := make([]byte, 0, 2*chunk.AddrSize)
	for _, parent := range c.Parents {
		parentAddrs = append(parentAddrs, parent[:]...)
	}
	root, parents, closure := b.addr(c.Root), b.CreateByteVector(parentAddrs), b.addr(c.Closure)
	name, email, message := b.CreateString(c.Author.Name), b.CreateString(c.Author.Email), b.CreateString(c.Message)
	signature := b.optional(c.Signature)
	var committerName, committerEmail offset
	if c.Committer.Name != c.Author.Name {
		committerName = b.optional(c.Committer.Name)
	}
	if c.Committer.Email != c.Author.Email {
		committerEmail = b.optional(c.Committer.Email)
	}
	b.StartObject(KindCommit.slots())
	b.set(0, root)
	b.PrependUint64Slot(1, c.Height, 0)
	b.set(2, parents)
	b.set(3, closure)
	b.set(4, name)
	b.set(5, email)
	b.set(6, message)
	b.time(7, c.Committer.Time)
	b.time(8, c.Author.Time)
	b.set(9, signature)
	b.set(10, committerName)
	b.set(11, committerEmail)
	return b.finish(KindCommit)
}

// Tag is a DTAG message.
type Tag struct {
	Commit chunk.Addr
	// Tagger has the time that the user gave.
	Tagger  Signer
	Message string
	// Written is when the tag was made.
	Written time.Time
}

// DecodeTag reads a DTAG message.
func DecodeTag(data []byte) (Tag, error) {
	var r reader
	o := r.openAs(KindTag, data)
	t := Tag{
		Commit: r.addr(o, 0), Tagger: Signer{Name: r.string(o, 1), Email: r.string(o, 2), Time: r.time(o, 5)},
		Message: r.string(o, 3), Written: r.time(o, 4),
	}
	return t, r.err
}

// Encode writes a DTAG message.
func (t *Tag) Encode() []byte {
	b := newBuilder(256 + len(t.Message))
	commit := b.addr(t.Commit)
	name, email, message := b.CreateString(t.Tagger.Name), b.CreateString(t.Tagger.Email), b.CreateString(t.Message)
	b.StartObject(KindTag.slots())
	b.set(0, commit)
	b.set(1, name)
	b.set(2, email)
	b.set(3, message)
	b.time(4, t.Written)
	b.time(5, t.Tagger.Time)
	return b.finish(KindTag)
}

// WorkingSetTime is when Dolt wrote a WRST message. Dolt's schema says milliseconds, but it writes seconds.
func WorkingSetTime(data []byte) (time.Time, error) {
	var r reader
	seconds := r.uint64(r.openAs(KindWorkingSet, data), 5)
	return time.Unix(int64(seconds), 0), r.err
}

func (r *reader) time(o object, slot int) time.Time {
	return time.UnixMilli(int64(r.uint64(o, slot))).UTC()
}

func (b builder) time(slot int, t time.Time) { b.PrependInt64Slot(slot, t.UnixMilli(), 0) }
