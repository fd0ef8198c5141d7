package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	maxReplaced = 64
	// clockSlack is how far sound clocks may differ.
	clockSlack = time.Minute
)

// Replace records that a promotion knows of some epochs, and so is later than they are whatever the clocks say.
func (r *Roster) Replace(epochs []uint64) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Replaced, epochs))))
	r.Replaced = all[max(0, len(all)-maxReplaced):]
}

// Rivalry says why a follower's epoch may have replaced the group's although its number is lower, or returns "". Only clocks
// order two promotions that knew nothing of each other. A number that is still in the future was not drawn from a right
// one, and so does not outrank a number that may have been.
func (r *Roster) Rivalry(head reflog.Head, name string, shown reflog.Epoch, now time.Time) string {
	present := uint64(max(0, now.Add(clockSlack).UnixMicro()))
	if shown.Number > present || head.Epoch.Number <= present || head.Skipper(shown.Number) <= present ||
		slices.Contains(r.Replaced, shown.Number) {
		return ""
	}
	return fmt.Sprintf("%s is in epoch %d, which may be later than this primary's epoch %d, whose number is ahead of a clock",
		name, shown.Number, head.Epoch.Number)
}
