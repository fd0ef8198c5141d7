package sim

import (
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// readAtRandom is a client: it holds a view for a while and then reads everything, and sometimes asks for the latest.
func (p *process) readAtRandom() {
	w := p.w
	if w.chance(0.5) {
		p.readLatest()
	}
	if p.borrows() {
		w.see("upstream borrowed")
	}
	if w.hushed {
		return
	}
	tx := p.begin()
	if tx == nil {
		w.see("read refused")
		return
	}
	longest := 2 * w.CollectGap
	if !w.healed && w.chance(0.05) {
		longest = min(2*w.Limits.Hold, settling/2)
	}
	p.after(w.upTo(longest), tx.readAll)
}

func (p *process) readLatest() {
	w, confirmed := p.w, p.w.truth.head()
	p.tasks.Go(func() {
		view, err := p.follower.Read(p.life, repo.Need{Latest: true})
		if err != nil {
			return
		}
		at := view.Head().Position
		view.Release()
		w.post(func() {
			if at < confirmed {
				w.fail("%s gave a read of the latest at position %d, after %d was confirmed", p.Name, at, confirmed)
			}
			w.see("latest read")
		})
	})
}

// transaction is a view that a client has open.
type transaction struct {
	*process
	view repo.View
	// err is how its read ended, once it is done.
	done bool
	err  error
}

// begin returns nil if the node refuses reads.
func (p *process) begin() *transaction {
	view, err := p.follower.Read(ctx, repo.Need{})
	if err != nil {
		return nil
	}
	tx := &transaction{process: p, view: view}
	p.open = append(p.open, tx)
	return tx
}

// readAll begins to read every chunk of every branch, and then ends the transaction.
func (tx *transaction) readAll() { tx.read(tx.w.checkRefs(tx.Name, tx.view, reflog.Selection{})...) }

// read is readAll for some commits.
func (tx *transaction) read(targets ...chunk.Addr) {
	w, position := tx.w, tx.view.Head().Position
	remoteReads, voterWasBehind := tx.follower.Status().RemoteReads, w.top.watchFor(position)
	tx.tasks.Go(func() {
		_, err := chunktest.Walk(tx.life, tx.view, targets...)
		w.post(func() {
			tx.whenAwake(func() {
				if remote, lacksData := tx.view.(repo.RemoteView); lacksData {
					remote.CountInHitRate()
				}
				tx.view.Release()
				tx.open = slices.DeleteFunc(tx.open, func(other *transaction) bool { return other == tx })
				tx.done, tx.err = true, err
				tx.checkRead(position, err, voterWasBehind())
				if err == nil && tx.follower.Status().RemoteReads > remoteReads {
					w.see("read through")
				}
			})
		})
	})
}

// checkRead lets a read fail only with an error that invites another try. That its chunks are gone for good is excused
// only if the floor passed its position when the node's own hold had run out. A voter that is behind also says so, if it
// reaches only others that are.
func (p *process) checkRead(position reflog.Position, err error, voterWasBehind bool) {
	switch w := p.w; {
	case err == nil:
		w.see("read")
	case !errors.Is(err, repo.ErrStale):
		w.fail("%s cannot read all that it shows at position %d: %v", p.Name, position, err)
	case !chunk.IsMissing(err):
		w.see("read found no source")
	case voterWasBehind && position >= w.top.floor():
		w.see("read met a voter that was behind")
	case position < p.overrun:
		w.see("chunks pruned past a hold")
	default:
		w.fail("%s still had its hold on position %d, and the chunks were pruned; the floor is %d: %v",
			p.Name, position, w.top.floor(), err)
	}
}
