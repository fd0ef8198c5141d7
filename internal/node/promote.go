package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// PlanPromotion says what Promote would do to a node that is not running. First it fetches what the node lacks from the
// survivors, which are peer addresses, the most likely first.
func (n *Node) PlanPromotion(ctx context.Context, survivors []string) (primary.Promotion, error) {
	options, err := n.openForPromotion()
	if err != nil {
		return primary.Promotion{}, err
	}
	exchange := n.exchangeFor(options)
	options.Fetch = func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error {
		lease, err := exchange.Salvage(ctx, survivors, roots, atHand)
		lease.Release()
		if transfer.IsOwnFault(err) {
			return err
		}
		return ctx.Err()
	}
	plan, err := primary.PlanPromotion(ctx, options)
	exchange.Close()
	return plan, errors.Join(err, options.Store.Close())
}

// Promote makes a voter that is not running the only one of a new epoch.
func (n *Node) Promote(ctx context.Context, request httpapi.PromoteRequest) (reflog.Mark, error) {
	return n.PromoteWith(ctx, request, n.credentials.GroupSecret)
}

// PromoteWith is Promote for a follower, which does not know the group's secret. It then needs a primary's certificate.
func (n *Node) PromoteWith(ctx context.Context, request httpapi.PromoteRequest, secret []byte) (reflog.Mark, error) {
	options, err := n.openForPromotion()
	if err != nil {
		return reflog.Mark{}, err
	}
	options.AboveEpoch, options.GroupSecret = *request.AboveEpoch, secret
	exchange := n.exchangeFor(options)
	options.Shown = func(ctx context.Context, after reflog.Position, count int) map[reflog.Hash]bool {
		return exchange.Shown(ctx, request.Survivors, after, count)
	}
	mark, err := primary.Promote(ctx, options)
	exchange.Close()
	return mark, errors.Join(err, options.Store.Close())
}

func (n *Node) exchangeFor(options primary.PromoteOptions) *transfer.Exchange {
	return transfer.New(transfer.Options{Credentials: n.credentials, Store: options.Store, Format: options.Format})
}

func (n *Node) openForPromotion() (primary.PromoteOptions, error) {
	cfg, options := n.Config(), n.storeOptions()
	if !cfg.History.IsOff() {
		return primary.PromoteOptions{}, fmt.Errorf("%s is an archive, and a primary would prune its past: copy its "+
			"data directory aside, and then remove history from its file", cfg.Name)
	}
	options.HistoryAsFound = true
	st, err := openExisting(options)
	return primary.PromoteOptions{
		Store: st, Format: serial.Format{}, Dir: cfg.Data, Self: primary.Voter{Name: cfg.Name, Address: cfg.Peer()},
		Peers: votersOf(cfg), Filler: filler, GroupSecret: n.credentials.GroupSecret,
	}, err
}

// promotionOrder ends a voter's instance, since a promotion needs the data directory to itself.
type promotionOrder struct{ httpapi.PromoteRequest }

func (*promotionOrder) Error() string { return "the node is being promoted" }

func (i *instance) orderPromotion(_ context.Context, request httpapi.PromoteRequest) (httpapi.PromoteRequest, error) {
	if i.group == nil {
		return request, errors.New("a follower needs a primary's certificate: stop it, and promote it with --config")
	}
	if epoch := i.store.Head().Epoch.Number; request.AboveEpoch == nil || *request.AboveEpoch < epoch {
		return request, fmt.Errorf("above_epoch must be at least the node's own epoch, %d", epoch)
	} else if *request.AboveEpoch >= reflog.MaxEpoch {
		return request, fmt.Errorf("above_epoch is %d, which no epoch can have been", *request.AboveEpoch)
	}
	i.stop(&promotionOrder{request})
	return request, nil
}

func (o *promotionOrder) carryOut(ctx context.Context, n *Node) error {
	mark, err := n.Promote(ctx, o.PromoteRequest)
	if err != nil {
		return fmt.Errorf("promote: %w", err)
	}
	n.logger.Warn("promoted: this node is now the only voter", "epoch", mark.Epoch.Number, "position", mark.Position)
	return errReopen
}
