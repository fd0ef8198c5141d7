package machine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// Fences is the replicated state by which a write is refused once its writer has been given up. The write may be in any
// queue or on any link until then, and none has to be searched. It is never changed in place.
type Fences struct {
	// Runs has the one process of each voter whose writes may land.
	Runs map[string]command.Run `cbor:",omitempty"`
	// Tenure is the index of a Raft entry since which the same voter has kept the named locks. It is zero until the first
	// command.Fence, since some voters may have applied the entries before that under a release without tenures.
	Tenure  uint64  `cbor:",omitempty"`
	Origins Origins `cbor:",omitempty"`
	// Rewrites void the writes that depend on a ref which may have gone back.
	Rewrites Rewrites `cbor:",omitzero"`
}

// after returns the fences that an order leaves, which has a Raft index.
func (f Fences) after(o command.Fence, index uint64) (_ Fences, changed bool, _ error) {
	current := f.Runs[o.Voter]
	switch {
	case current.ID == o.Run.ID && current.Void >= o.Run.Void:
		return f, false, nil
	case current.ID != o.Run.ID && current.ID != o.Replaces:
		return f, false, fmt.Errorf("%w: another process runs as %s", repo.ErrUnavailable, o.Voter)
	}
	runs := map[string]command.Run{}
	maps.Copy(runs, f.Runs)
	runs[o.Voter], f.Runs = o.Run, runs
	if f.Tenure == 0 {
		f.Tenure = index
	}
	return f, true, nil
}

// afterChange ends the tenure if a change of voters, which has a Raft index, makes another the first.
func (f Fences) afterChange(before, after []string, index uint64) Fences {
	if f.Tenure != 0 && coordinatorOf(before) != coordinatorOf(after) {
		f.Tenure = index
	}
	return f
}

// check refuses a write whose tickets or locks are void.
func (f Fences) check(w reflog.Fencing, voters func() []string) error {
	if current := f.Runs[w.Ticket.Voter]; w.Ticket.Run != current.ID || w.Ticket.Number <= current.Void {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, reflog.ErrVoidTicket)
	}
	if w.Tenure != 0 && (w.Tenure != f.Tenure || w.Ticket.Voter != coordinatorOf(voters())) {
		return reflog.ErrVoidLocks
	}
	if w.Origin != (reflog.Ticket{}) {
		return f.Origins.check(w.Origin)
	}
	return nil
}

// coordinatorOf names the voter that keeps the named locks.
func coordinatorOf(voters []string) string {
	if len(voters) == 0 {
		return ""
	}
	return slices.Min(voters)
}
