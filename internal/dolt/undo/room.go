package undo

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/base/memory"
)

// refBytes is about what each ref takes until its undo has been applied: in the plan, the proposal, the entry and the store.
// An entry cannot be stopped once it is proposed, so all of that is asked for beforehand.
const refBytes = 800

var errNoRoom = fmt.Errorf("nothing was undone, as %w; undo fewer refs at a time, by a pattern, or raise that setting", memory.ErrShort)

// canNeverFit ends the reading of the log early, since the spans alone may be too many.
func (u *undoing) canNeverFit() bool { return int64(len(u.spans))*refBytes > memory.Limit() }

// reserve comes before the plan is made.
func (u *undoing) reserve() (release func(), err error) {
	if release, err = memory.Reserve(int64(len(u.spans)) * refBytes); err != nil {
		return nil, errNoRoom
	}
	return release, nil
}
