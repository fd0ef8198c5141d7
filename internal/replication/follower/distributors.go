package follower

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// noteDistributors names the store's note with the latest list of distributors. It lets a node borrow an upstream
	// even if it starts while its own are down.
	noteDistributors = "follower.feeders"
	// noteUpstreams has the upstreams that the node listed then, and noteSaver who and where it was.
	noteUpstreams = "follower.upstreams"
	noteSaver     = "follower.name"
	// spareFile in the data directory has the list again, sealed, since damage to the store takes its notes too.
	spareFile = "DISTRIBUTORS"
)

// saver differs for a plain copy of the node's files, and for a snapshot of its disk that runs at another address.
func (opts Options) saver() string {
	return fmt.Sprint(opts.Self.Name, " ", opts.Self.Peer, " ", opts.DirBirth.UnixMicro())
}

// sealed puts a digest before a list, which fits no other saver and no damaged list.
func (opts Options) sealed(list []byte) []byte {
	digest := sha256.Sum256(append([]byte(opts.saver()), list...))
	return append(digest[:], list...)
}

// knownDistributors reads the saved list. It returns nil if the note is unreadable, and the next list then replaces it.
//
// In a seed or any other copy, the list counts only beside one of the upstreams by which it came. Without any, this may be a
// backup on trial, which must not find the living cluster.
func knownDistributors(opts Options) (distributors []protocol.Distributor) {
	st, saver := opts.Store, string(opts.Store.Note(noteSaver))
	if cbor.Unmarshal(st.Note(noteDistributors), &distributors) != nil {
		return nil
	}
	var cameBy []string
	_ = cbor.Unmarshal(st.Note(noteUpstreams), &cameBy) // earlier releases noted none
	switch {
	case st.IsSeed():
	case saver == opts.saver(), saver == "" && opts.Self.Role != status.Relay:
		return distributors
	case saver == "": // an earlier release's data may be a copy, and the living cluster would send followers to a relay
		for _, d := range distributors {
			cameBy = append(cameBy, d.Address)
		}
	}
	if !slices.ContainsFunc(cameBy, func(address string) bool { return slices.Contains(opts.Upstreams, address) }) {
		return nil
	}
	return distributors
}

// distributorsBeforeDamage is for a node that copies afresh. It takes only a list that this very node has saved.
func distributorsBeforeDamage(opts Options) (distributors []protocol.Distributor) {
	if opts.DamagedDir == "" {
		return nil
	}
	content, _ := os.ReadFile(filepath.Join(opts.DamagedDir, spareFile)) // usually there is none
	list := content[min(len(content), sha256.Size):]
	if !bytes.Equal(content, opts.sealed(list)) || cbor.Unmarshal(list, &distributors) != nil {
		return nil
	}
	return distributors
}

// saveDistributors updates the notes whenever a route to the leader makes them differ.
func (f *Follower) saveDistributors(ctx context.Context) {
	var noted []protocol.Distributor
	var notedUpstreams []string
	for ctx.Err() == nil {
		route, changed := f.Route()
		f.mu.Lock()
		upstreams := f.opts.Upstreams
		f.mu.Unlock()
		isNews := !slices.Equal(route.Distributors, noted) || !slices.Equal(upstreams, notedUpstreams)
		if isNews && len(route.Path) > 0 && len(route.Distributors) > 0 && f.writeDistributors(ctx, route.Distributors, upstreams) == nil {
			noted, notedUpstreams = route.Distributors, upstreams
		}
		_ = parallel.Await(ctx, changed) // the loop checks ctx
	}
}

func (f *Follower) writeDistributors(ctx context.Context, distributors []protocol.Distributor, upstreams []string) error {
	list, listErr := cbor.Marshal(distributors)
	listed, err := cbor.Marshal(upstreams)
	if err = errors.Join(listErr, err); err != nil {
		return err
	}
	err = f.store.Apply(ctx, store.Batch{Notes: map[string][]byte{
		noteDistributors: list, noteUpstreams: listed, noteSaver: []byte(f.opts.saver()),
	}})
	if err == nil && f.opts.Dir != "" {
		_ = atomicfile.Write(filepath.Join(f.opts.Dir, spareFile), f.opts.sealed(list), 0o644) // without it, the listed upstreams must do
	}
	return err
}
