package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// rootLifetime is how long a root stays readable for a client that has no pin on it.
const rootLifetime = 15 * time.Minute

// root is a database at one position, as Dolt sees it.
type root struct {
	addr chunk.Addr
	// refs reads from the root store.
	refs tree.Tree
	head reflog.Head
}

// scope is what a root shows: a whole database, or if user is set, the part of it that this user may read.
type scope struct {
	database, user string
	// grants is as in ingest.Stamp.
	grants string
}

// roots makes each root from the one before and the log between them.
type roots struct {
	rootStore *rootStore
	cluster   string

	// mu keeps a sweep from seeing half a root.
	mu     sync.Mutex
	latest map[scope]root
	served map[chunk.Addr]time.Time
	swept  time.Time
	// discards is the root store's count when latest was last known to be in it.
	discards uint64
}

func newRoots(rootStore *rootStore, cluster string) *roots {
	return &roots{
		rootStore: rootStore, cluster: cluster, latest: make(map[scope]root), served: make(map[chunk.Addr]time.Time),
	}
}

// serve returns the root at a view that open gives, with that view. A writer gets a pin on the root.
func (r *roots) serve(
	ctx context.Context, of scope, open func() (repo.View, error), primary bool, writer *connection,
) (root, repo.View, error) {
	view, err := open()
	if err != nil {
		return root{}, nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if discards := r.rootStore.discards.Load(); discards != r.discards {
		r.discards = discards
		clear(r.latest)
	}
	next, known := r.latest[of]
	if view.Head().Position < next.head.Position { // another call overtook this one, and the log only leads forward
		view.Release()
		if view, err = open(); err != nil {
			return root{}, nil, err
		}
	}
	out, now := r.rootStore.newBatch(), time.Now()
	if !known || next.head.Mark != view.Head().Mark {
		next, err = r.build(ctx, of, view, primary, out)
	}
	var pins []pin
	if writer != nil {
		pinned, pinErr := r.rootStore.pinOf(*writer)
		err = cmp.Or(err, pinErr)
		if pinned != next.addr {
			pins = []pin{{writer.pinKey(), next.addr, now.UnixNano()}}
		}
	}
	if err == nil {
		err = out.save(pins...)
	}
	if err != nil {
		delete(r.latest, of)
		view.Release()
		return root{}, nil, err
	}
	r.latest[of], r.served[next.addr] = next, now
	return next, view, nil
}

func (r *roots) build(ctx context.Context, of scope, view repo.View, keepHeads bool, out *batch) (root, error) {
	base, changes, err := r.changes(of, view)
	if err != nil {
		return root{}, err
	}
	if keepHeads {
		if err := copyHeads(ctx, view, changes, out); err != nil {
			return root{}, err
		}
	}
	origins, err := property.Origins.Read(ctx, view, of.database)
	if err != nil {
		return root{}, err
	}
	next := root{head: view.Head()}
	if next.refs, err = base.SetAddrs(ctx, out, changes); err != nil {
		return root{}, fmt.Errorf("update the map of refs: %w", err)
	}
	next.refs.Source.Chunks = r.rootStore
	stamp := ingest.Stamp{
		Database: of.database, Mark: view.Head().Mark, Earlier: view.Head().Earlier, Setbacks: view.Head().Setbacks,
		Cluster: r.cluster, Origins: origins.Text, Grants: of.grants,
	}
	data, err := stamp.Attach(serial.EncodeStoreRoot(next.refs.Root.Bytes()))
	if err != nil {
		return root{}, err
	}
	next.addr, err = out.Put(ctx, data)
	return next, err
}

// changes returns a map of refs, and the changes that turn it into the view's. The map is the one last served if the
// log leads from there to the view, which the digest confirms. Otherwise it is empty.
func (r *roots) changes(of scope, view repo.View) (tree.Tree, map[string]chunk.Addr, error) {
	changes := make(map[string]chunk.Addr)
	if latest, known := r.latest[of]; known {
		digest := latest.head.Digest
		for event, err := range ingest.Entries(view, latest.head.Position) {
			if err != nil && !errors.Is(err, ingest.ErrUnseen) {
				return tree.Tree{}, nil, err
			}
			for _, change := range event.Changes {
				digest = digest.Apply(change)
				if change.Ref.Database == of.database && !change.Ref.IsProperty() {
					changes[change.Ref.Name] = change.New
				}
			}
		}
		if digest == view.Head().Digest {
			return latest.refs, changes, nil
		}
		clear(changes)
	}
	for ref, err := range view.Refs(of.database, "") {
		if err != nil {
			return tree.Tree{}, nil, err
		}
		if !ref.IsProperty() {
			changes[ref.Name] = ref.Target
		}
	}
	return tree.Source{Chunks: r.rootStore}.Empty(tree.Addresses()), changes, nil
}

// copyHeads puts the refs' commits and tags in the root store. A client reads the head of a ref before it changes that
// ref, perhaps long after the store has collected it.
func copyHeads(ctx context.Context, view repo.View, refs map[string]chunk.Addr, out *batch) error {
	for _, addr := range sortAddrs(slices.Collect(maps.Values(refs))) {
		if addr.IsZero() {
			continue
		}
		data, err := view.Get(ctx, addr)
		if err == nil {
			_, err = out.Put(ctx, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recall opens a root that this node served for the database. For any other it returns ingest.ErrUnseen.
func (r *roots) recall(
	ctx context.Context, database string, addr chunk.Addr,
) (refs tree.Tree, at ingest.Stamp, err error) {
	data, err := r.rootStore.Get(ctx, addr)
	if err != nil && !chunk.IsMissing(err) {
		return refs, at, err
	}
	at, stamped := ingest.StampOf(data)
	if !stamped || at.Database != database {
		return refs, at, ingest.ErrUnseen
	}
	refs, err = commit.LoadRefs(ctx, tree.Source{Chunks: r.rootStore}, addr)
	return refs, at, err
}

// sweep frees the root store of old roots, if that is due. The first call starts the clock, so that roots served
// before a restart get their time too.
func (r *roots) sweep(ctx context.Context, now time.Time, inUse []chunk.Addr) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.swept.IsZero() {
		r.swept = now
	}
	if now.Sub(r.swept) < rootLifetime || len(r.served) == 0 {
		return nil
	}
	r.swept = now
	maps.DeleteFunc(r.served, func(_ chunk.Addr, at time.Time) bool { return now.Sub(at) > rootLifetime })
	maps.DeleteFunc(r.latest, func(_ scope, latest root) bool { return r.served[latest.addr].IsZero() })
	return r.rootStore.sweep(ctx, slices.AppendSeq(inUse, maps.Keys(r.served)))
}
