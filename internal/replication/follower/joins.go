package follower

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// lateJoin is a Join that is on its way over a late link.
type lateJoin struct {
	done      chan struct{}
	admission signedAdmission
	err       error
}

// lateJoinKey is the same for each try of one process by one way.
type lateJoinKey struct{ address, claim string }

// Join asks the leader for a start number on behalf of a follower.
func (f *Follower) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	signed, err := f.passJoin(ctx, join)
	if err != nil {
		return 0, err
	}
	return f.admitted(join, signed)
}

// admitted returns the start number in the answer to a Join, and takes the primaries' key from it.
func (f *Follower) admitted(join protocol.Join, signed signedAdmission) (start uint64, _ error) {
	admission, err := signed.Verify(f.opts.Credentials, string(join.Claim()))
	if err != nil {
		return 0, err
	}
	f.tell(func(time.Duration) { f.core.Trust(admission.Key) })
	f.authenticity.key.Store(&admission.Key)
	return admission.Start, nil
}

// passJoin passes a Join up. Over a late link that may take longer than the follower waits, which cannot know of
// the link. So there the call goes on without it, and answers the try that is waiting when it ends.
func (f *Follower) passJoin(ctx context.Context, join protocol.Join) (signedAdmission, error) {
	hops, _ := ctx.Value(hopsKey{}).(int)
	late := f.passOnIfLate(hops, join)
	if late == nil {
		return callUp(ctx, f, joinMethod, join)
	}
	select {
	case <-late.done:
		return late.admission, late.err
	case <-ctx.Done():
		return signedAdmission{}, ctx.Err()
	}
}

func (f *Follower) passOnIfLate(hops int, join protocol.Join) *lateJoin {
	f.mu.Lock()
	defer f.mu.Unlock()
	address, ok := f.core.WayUp()
	if !ok || f.running == nil || f.opts.Credentials.Slack(address) == 0 {
		return nil
	}
	key := lateJoinKey{address, string(join.Claim())}
	if late := f.passing[key]; late != nil {
		return late
	}
	late := &lateJoin{done: make(chan struct{})}
	f.passing[key] = late
	f.spawn(func(ctx context.Context) {
		defer close(late.done)
		late.admission, late.err = callUp(withHops(ctx, hops), f, joinMethod, join)
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.passing, key)
	})
	return late
}
