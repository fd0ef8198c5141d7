package procedure

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// maxUnnamed bounds the search for the last commit that has a message.
const maxUnnamed = 10_000

// refuseIdleReset refuses to reset a branch to its own head if that is an unnamed commit. In Dolt the reset would undo
// those writes, and here it would silently keep them.
func (c *call) refuseIdleReset() error {
	tx := c.host.Tx()
	current, err := tx.Resolve(c.ctx, c.at)
	if err != nil {
		return err
	}
	to, err := tx.Resolve(c.ctx, c.at.Relative(c.revision(0)))
	head := current.Commit
	if err != nil || current.Branch == "" || !vcs.IsUnnamed(head) {
		return err
	}
	if to.Source != current.Source || to.Commit.Addr != head.Addr {
		return nil
	}
	view, err := tx.View(c.ctx)
	if err != nil {
		return err
	}
	start := head
	for steps := 0; steps < maxUnnamed && vcs.IsUnnamed(start); steps++ {
		if start, err = commit.Load(c.ctx, view, start.Parents[0]); err != nil {
			return err
		}
	}
	advice := fmt.Sprintf("to undo the last one, CALL dolt_reset('--hard', '%s')", head.Parents[0])
	if start.Addr != head.Parents[0] && !vcs.IsUnnamed(start) {
		advice += fmt.Sprintf("; the last commit with a message of its own is %s", start.Addr)
	}
	return fmt.Errorf("nothing was undone, since every transaction is committed when it ends; %s", advice)
}
