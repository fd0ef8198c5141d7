package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// After a reboot a voter waits for the other voters, and then the group for its followers, since its disks may have been put
// back. An admin's word that they were not ends both waits. Settings.TrustDisks is that word, given in advance.

// trustAfter is how long from its start a voter waits all the same, so that whoever could show an old disk has time to.
const trustAfter = 10 * time.Second

func howToVouch(http string) string {
	command := "relaychain voter vouch"
	if http != "" {
		command += " --node " + http
	}
	return "If those cannot come and no disk was restored, run `" + command + "`"
}

// Vouch ends both waits, at every voter that is in touch with this one, unless its disk is known to be old.
func (g *Group) Vouch(ctx context.Context) error {
	if err := g.hearing.endDoubts(ctx); err != nil {
		return fmt.Errorf("the primaries that are in touch with %s have your word, but: %w", g.name, err)
	}
	if _, err := g.calls.vouch.ask(ctx, struct{}{}); err != nil {
		return err
	}
	g.hearing.vouched.Store(true)
	return g.seat.barrier(ctx)
}

// endDoubts repeats the word until the group has a leader, since messages may be lost.
func (h *hearing) endDoubts(ctx context.Context) error {
	if h.seat.standing().current { // that leader admits each voter that waits
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.spawn(func(context.Context) {
		for again := true; again; again = parallel.Sleep(ctx, retryInterval) {
			h.seat.tell(func(core *consensus.Core) {
				core.TrustDisk("an admin")
				core.PassOnTrust()
			})
		}
	})
	return h.seat.checkCurrent(ctx)
}

func (h *hearing) takeVouch(ctx context.Context, _ struct{}) (struct{}, error) {
	if err := h.seat.checkCurrent(ctx); err != nil {
		return struct{}{}, err
	}
	if !h.seat.hasHeard() && !h.vouched.Swap(true) {
		h.opts.Logger.Warn("an admin has vouched for the primaries' disks")
	}
	return struct{}{}, nil
}

func (h *hearing) hasStandingWord() bool {
	return h.settings.Load().TrustDisks && time.Since(h.opened) >= trustAfter
}

// useStandingWord speaks for this voter's disk alone, and not for a copy. The core itself refuses one that is blank or old.
func (h *hearing) useStandingWord(core *consensus.Core) {
	if h.hasStandingWord() && !h.milestones.isCopy {
		core.TrustDisk("trust_disks")
	}
}
