package patch

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Opening is a patch whose chunks are made as they are asked for, each once. A signpost only says where to look: no
// chunk is given out before it has been hashed. An Opening is safe for concurrent use.
type Opening struct {
	*applier
	// A bough is an item with a signpost, and all that are made for its sake. boughs has a place for each item.
	boughs []bough
	// latest is the bough that a reader has last had to make, and demanded counts the items of those.
	latest, demanded atomic.Int32
	// known finds the items that have a signpost, or have been made.
	known itemPlaces
	// finished is what Finish returns.
	finished func() (Result, error)
}

type bough struct {
	// head is the item that has the signpost, or atTheTop. next chains its other items, and ends at zero.
	head, next int32
	// batch is set in the head, by whoever makes the bough.
	batch atomic.Pointer[batch]
}

// atTheTop marks the items that lie under no signpost.
const atTheTop = -1

// batch is the boughs that are made together. A reader makes only the one that it needs.
type batch struct {
	items  []int32
	unmade sync.WaitGroup
	err    error
}

func newBatch() *batch {
	b := new(batch)
	b.unmade.Add(1)
	return b
}

// A helper takes leastBatch items, which fill the lanes of the hash.
const leastBatch = 24

// While a reader waits for a batch, a core takes only hastyGroup of its items at a time.
const hastyGroup = 8

// Guide says which addresses the items of a patch have.
type Guide struct {
	Signposts, Leaves []byte
	// KeepScripts leaves the Leaves unmade. Otherwise they are so many more signposts.
	KeepScripts bool
}

// Open reads a patch and its guide, which may be any bytes, and makes the chunks at its top. Those who ask for a
// chunk share the work, so nothing interrupts it: old must be safe for concurrent use, and wait for no other node.
func Open(format chunk.Format, old chunk.Getter, patch []byte, guide Guide) (*Opening, error) {
	a, err := newApplier(format, old, patch, &Budget{})
	if err != nil {
		return nil, err
	}
	o := &Opening{applier: a, known: newItemPlaces(a.Chunks)}
	o.finished = sync.OnceValues(a.result)
	if guide.KeepScripts {
		a.scripts = make([]Script, len(a.items))
	}
	if err := cmp.Or(readSignposts(guide.Signposts, a.Chunks), a.readLeaves(guide.Leaves)); err != nil {
		return nil, err
	}
	top, err := o.divide()
	if err != nil {
		return nil, err
	}
	o.make(top, parallel.Grain(hastyGroup))
	return o, top.err
}

func (o *Opening) divide() (top *batch, _ error) {
	top, o.boughs = newBatch(), make([]bough, len(o.items))
	placed := make([]bool, len(o.items))
	for i := range int32(len(o.items)) {
		own, isNamed := &o.boughs[i], !o.Chunks[i].Addr.IsZero()
		if isNamed {
			o.known.add(i)
		}
		switch {
		case isNamed && !o.keepsScript(i): // a script takes so little that it goes with its parent
			own.head = i
		case !placed[i] || own.head == atTheTop:
			own.head, top.items = atTheTop, append(top.items, i)
		default:
			own.next, o.boughs[own.head].next = o.boughs[own.head].next, i
		}
		for _, link := range o.items[i].links {
			if placed[link] && o.boughs[link].head != own.head && o.Chunks[link].Addr.IsZero() {
				return nil, codec.ErrMalformed
			}
			o.boughs[link].head, placed[link] = own.head, true
		}
	}
	return top, nil
}

// isUnclaimed reports whether an item is the head of a bough that nobody has begun.
func (o *Opening) isUnclaimed(item int32) bool {
	return o.boughs[item].head == item && o.boughs[item].batch.Load() == nil
}

// claim adds a bough to b, unless another batch has it. b must then be made.
func (o *Opening) claim(b *batch, head int32) bool {
	if !o.boughs[head].batch.CompareAndSwap(nil, b) {
		return false
	}
	b.items = append(b.items, head)
	for i := o.boughs[head].next; i != 0; i = o.boughs[i].next {
		b.items = append(b.items, i)
	}
	return true
}

func (o *Opening) make(b *batch, groupSize int) {
	defer b.unmade.Done()
	b.err = o.makeItems(context.Background(), b.items, groupSize)
	for _, i := range b.items {
		if o.Chunks[i].Data != nil {
			o.known.add(i)
		}
	}
}

// await is for a bough that has been claimed.
func (o *Opening) await(head int32) error {
	b := o.boughs[head].batch.Load()
	b.unmade.Wait()
	return b.err
}

// Expects reports, without any work, whether the patch is known to mean a chunk. That holds for its top, and for the new
// children of each chunk that Get has given, but for some that have other parents too.
func (o *Opening) Expects(addr chunk.Addr) bool { return o.known.of(&addr) >= 0 }

// Get returns a chunk if it is expected and can be made, or in its place the script of a leaf that is left unmade.
func (o *Opening) Get(addr chunk.Addr) ([]byte, Script) {
	item := o.known.of(&addr)
	if item < 0 {
		return nil, nil
	}
	if head := o.boughs[item].head; head != atTheTop {
		o.demand(head)
	}
	if o.keepsScript(item) {
		return nil, o.scripts[item]
	}
	return o.Chunks[item].Data, nil
}

func (o *Opening) demand(head int32) {
	if o.isUnclaimed(head) {
		if b := newBatch(); o.claim(b, head) {
			o.latest.Store(head)
			o.demanded.Add(int32(len(b.items)))
			o.make(b, parallel.Grain(hastyGroup))
		}
	}
	_ = o.await(head) // Finish reports it
}

// Demanded counts the chunks that Get has had to make.
func (o *Opening) Demanded() int { return int(o.demanded.Load()) }

// Help makes the chunks that nobody has begun, on one core. It goes ahead of the latest reader, who probably reads in the
// order of the keys. It calls giveWay about every half millisecond.
func (o *Opening) Help(giveWay func()) {
	count := int32(len(o.items))
	for start, passed := o.latest.Load(), int32(0); passed < count; {
		if latest := o.latest.Load(); latest != start {
			start, passed = latest, 0
		}
		b := newBatch()
		for ; passed < count && len(b.items) < leastBatch; passed++ {
			if item := (start + passed) % count; o.isUnclaimed(item) {
				o.claim(b, item)
			}
		}
		if len(b.items) > 0 {
			o.make(b, 4*together)
			giveWay()
		}
	}
}

// Finish makes the remaining chunks, and returns what Apply would. Afterwards each chunk that could be made is expected,
// and old is not read again.
func (o *Opening) Finish() (_ Result, err error) {
	o.Help(func() {})
	for i := range int32(len(o.boughs)) {
		if o.boughs[i].head == i {
			err = cmp.Or(err, o.await(i))
		}
	}
	if err != nil {
		return Result{}, err
	}
	return o.finished()
}
