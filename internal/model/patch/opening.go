package patch

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Opening is a patch whose chunks are made as they are asked for, each once. A signpost only says where to look: no
// chunk is given out before it has been hashed. An Opening is safe for concurrent use.
type Opening struct {
	*applier
	// The first batch has the items to which none links. batchOf[i] is the batch of item i.
	batches []*batch
	batchOf []int32
	// latest is the batch that a reader has last had to make, and demands counts those.
	latest, demands atomic.Int32
	// known finds the items that have a signpost, or have been made.
	known itemPlaces
	// finished is what Finish returns.
	finished func() (Result, error)
}

// batch is items that link only to each other and to signposts. It has enough of them to fill the lanes of the hash.
type batch struct {
	items []int32
	begun atomic.Bool
	once  sync.Once
	err   error
}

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
	if err := cmp.Or(readSignposts(guide.Signposts, a.Chunks), a.readLeaves(guide.Leaves), o.divide()); err != nil {
		return nil, err
	}
	o.batches[0].begun.Store(true)
	return o, o.make(o.batches[0], hastyGroup)
}

func (o *Opening) divide() error {
	o.batches, o.batchOf = []*batch{{}}, make([]int32, len(o.items))
	placed := make([]bool, len(o.items))
	for i := range o.items {
		if o.keepsScript(int32(i)) { // which takes so little that it goes with its parent
			o.known.add(int32(i))
		} else if !o.Chunks[i].Addr.IsZero() {
			if len(o.batches) == 1 || len(o.batches[len(o.batches)-1].items) >= leastBatch {
				o.batches = append(o.batches, &batch{items: make([]int32, 0, 2*leastBatch)})
			}
			o.known.add(int32(i))
			o.batchOf[i] = int32(len(o.batches) - 1)
		}
		own := o.batchOf[i]
		o.batches[own].items = append(o.batches[own].items, int32(i))
		for _, link := range o.items[i].links {
			if placed[link] && o.batchOf[link] != own && o.Chunks[link].Addr.IsZero() {
				return codec.ErrMalformed
			}
			o.batchOf[link], placed[link] = own, true
		}
	}
	return nil
}

func (o *Opening) make(b *batch, groupSize int) error {
	b.once.Do(func() {
		b.err = o.makeItems(context.Background(), b.items, groupSize)
		for _, i := range b.items {
			if o.Chunks[i].Data != nil {
				o.known.add(i)
			}
		}
	})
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
	b := o.batches[o.batchOf[item]]
	if b.claim() {
		o.latest.Store(o.batchOf[item])
		o.demands.Add(1)
	}
	_ = o.make(b, hastyGroup) // Finish reports it
	if o.keepsScript(item) {
		return nil, o.scripts[item]
	}
	return o.Chunks[item].Data, nil
}

// Demands counts the times that Get has had to make chunks. A reader of one row needs about one for each level.
func (o *Opening) Demands() int { return int(o.demands.Load()) }

func (b *batch) claim() bool { return !b.begun.Load() && !b.begun.Swap(true) }

// Help makes the chunks that nobody has begun, on one core. It goes ahead of the latest reader, who probably reads in the
// order of the keys. It calls giveWay about every half millisecond.
func (o *Opening) Help(giveWay func()) {
	for start, passed := o.latest.Load(), 0; passed < len(o.batches); passed++ {
		if latest := o.latest.Load(); latest != start {
			start, passed = latest, 0
		}
		if b := o.batches[(int(start)+passed)%len(o.batches)]; b.claim() {
			_ = o.make(b, 4*together) // Finish reports it
			giveWay()
		}
	}
}

// Finish makes the remaining chunks, and returns what Apply would. Afterwards each chunk that could be made is expected,
// and old is not read again.
func (o *Opening) Finish() (_ Result, err error) {
	o.Help(func() {})
	for _, b := range o.batches {
		err = cmp.Or(err, o.make(b, together))
	}
	if err != nil {
		return Result{}, err
	}
	return o.finished()
}
