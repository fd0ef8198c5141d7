package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// Promotion is what promoting a node would keep and lose.
type Promotion struct {
	promotion.Plan
	// SetAside is the path of data that the node had before it found damage, and has not copied afresh since.
	SetAside string `json:"set_aside,omitempty"`
	// Running has, by name, the peer addresses at which the node has just found primaries and relays.
	Running map[string]string `json:"running,omitempty"`
}

// Flaw says what is wrong with the data itself, whatever other nodes have, and calls its node by a name. It is the one
// rule by which promote refuses a node, and verify a backup.
func (p Promotion) Flaw(name string) error {
	switch {
	case p.SetAside != "":
		return fmt.Errorf("%s found damage, and has not copied its data afresh; what it had is in %s, and can be "+
			"moved back while the node is stopped", name, p.SetAside)
	case p.Head.Position == 0:
		return fmt.Errorf("%s has no data, so the cluster would be empty", name)
	case p.Damage != "":
		return fmt.Errorf("confirmed writes may be missing, since %s", p.Damage)
	}
	for _, lost := range p.Lost {
		if lost.Since == 0 || p.Unfinished {
			return fmt.Errorf("%s had not finished copying %s/%s, which would be lost", name, lost.Database, lost.Ref)
		}
	}
	return nil
}

func setAsideIn(data string) string {
	if kept := filepath.Join(data, keptName); store.Exists(kept) {
		return kept
	}
	return ""
}

// PlanPromotion says what Promote would do to a node that is not running. First it fetches what the node lacks.
func (n *Node) PlanPromotion(ctx context.Context, request httpapi.PromoteRequest) (plan Promotion, err error) {
	err = n.whileStopped(func(st *store.Store) (err error) {
		plan, err = n.planWith(ctx, st, request, promotion.MakePlan)
		return err
	})
	return plan, err
}

type planner func(context.Context, promotion.Options) (promotion.Plan, error)

func (n *Node) planWith(
	ctx context.Context, st *store.Store, request httpapi.PromoteRequest, plan planner,
) (result Promotion, _ error) {
	err := n.withOptions(ctx, st, request, func(options promotion.Options) (err error) {
		result.Plan, err = plan(ctx, options)
		return err
	})
	result.Others = result.Others || n.Config().Role != status.Primary
	result.SetAside = setAsideIn(n.Config().Data)
	if err == nil && result.Others { // a backup may be tried out beside the living cluster
		cfg := n.Config()
		result.Running = n.findRunning(ctx,
			slices.Concat(slices.Collect(maps.Values(cfg.Voters)), cfg.Upstreams, result.Voters, request.Upstreams))
	}
	return result, err
}

// findPatience is how long a plan waits for each machine that is lost.
const findPatience = 3 * time.Second

// findRunning asks who is at each address. The operator's list of the nodes may be older than the cluster's own.
func (n *Node) findRunning(ctx context.Context, addresses []string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, findPatience)
	defer cancel()
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	names := make([]string, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { names[i], _ = transfer.NameAt(ctx, n.credentials, address) })
	}
	asking.Wait()
	running := map[string]string{}
	for i, name := range names {
		if name != "" {
			running[name] = addresses[i]
		}
	}
	return running
}

// Promote makes a voter that is not running the only one of a new epoch.
func (n *Node) Promote(ctx context.Context, request httpapi.PromoteRequest) (reflog.Mark, error) {
	return n.PromoteWith(ctx, request, n.credentials.GroupSecret)
}

// PromoteWith is Promote for a follower, which does not know the group's secret. It then needs a primary's certificate.
func (n *Node) PromoteWith(
	ctx context.Context, request httpapi.PromoteRequest, groupSecret []byte,
) (mark reflog.Mark, err error) {
	err = n.whileStopped(func(st *store.Store) error {
		return n.withOptions(ctx, st, request, func(options promotion.Options) (err error) {
			options.AboveEpoch, options.GroupSecret = *request.AboveEpoch, groupSecret
			options.FetchLog = nil // the plan has waited for that
			mark, err = promotion.Promote(ctx, options)
			return err
		})
	})
	return mark, err
}

func (n *Node) whileStopped(use func(*store.Store) error) error {
	if cfg := n.Config(); !cfg.History.IsOff() {
		return fmt.Errorf("%s is an archive, and a primary would prune its past: copy its data directory if you need "+
			"that, and then remove history from its file", cfg.Name)
	}
	options := n.storeOptions()
	options.HistoryAsFound = true
	st, err := openExisting(options)
	if err != nil {
		return err
	}
	return errors.Join(use(st), st.Close())
}

// promoteOptions are for a store in dir, and know of no other node.
func (n *Node) promoteOptions(st *store.Store, dir string) promotion.Options {
	cfg := n.Config()
	return promotion.Options{
		Store: st, Format: serial.Format{}, Dir: dir, Self: consensus.Member{Name: cfg.Name, Address: cfg.Peer()},
		Peers: slices.Collect(maps.Keys(cfg.Voters)), IsPrimary: cfg.Role == status.Primary,
		Milestones: n.milestones(n.milestonePlaces().inUse()), Amend: keepDefaultBranches, Filler: filler,
		NotUpgraded: !isUpgraded(st),
	}
}

// withOptions calls use with options that can fetch from the request's sources until it returns.
func (n *Node) withOptions(
	ctx context.Context, st *store.Store, request httpapi.PromoteRequest, use func(promotion.Options) error,
) error {
	options := n.promoteOptions(st, n.Config().Data)
	options.Shown, options.Admit = request.Shown, slices.Concat(request.Admit, options.Peers)
	options.InDoubt, options.OnRelays, options.Floor = request.InDoubt, request.OnRelays, request.Floor
	for name, role := range request.Roles {
		if role == status.Primary {
			options.Peers = append(options.Peers, name)
		} else {
			options.Followers = append(options.Followers,
				promotion.Follower{Name: name, Role: role, Unbounded: slices.Contains(request.Unbounded, name)})
		}
	}
	if st.HasGap() { // so that no user and no decision is lost for the lack of their one commit
		if err := machine.Filler(filler).PutIn(ctx, st); err != nil {
			return err
		}
	}
	if len(request.Sources) == 0 && !st.HasGap() {
		return use(options)
	}
	exchange := transfer.New(transfer.Options{Credentials: n.credentials, Store: st, Format: options.Format})
	defer exchange.Close()
	options.Fetch = func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error {
		lease, err := exchange.Salvage(ctx, request.Sources, roots, atHand)
		lease.Release()
		if ctx.Err() != nil || transfer.IsOwnFault(err) {
			return cmp.Or(ctx.Err(), err)
		}
		if outage := transfer.OutageBehind(err); outage != nil && len(request.Sources) > 0 {
			return promotion.Omitted{Reason: outage}
		}
		return nil
	}
	options.FetchOld = func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error {
		err := exchange.WithinRoomForHistory(ctx, func(ctx context.Context) error { return options.Fetch(ctx, roots, atHand) })
		if errors.Is(err, transfer.ErrNoRoomForHistory) || errors.Is(err, syscall.ENOSPC) {
			return promotion.Omitted{Reason: fmt.Errorf("its disk has too little room: %w", err)}
		}
		return err
	}
	options.FetchLog = func(ctx context.Context, floor reflog.Position) error {
		return exchange.SalvageLog(ctx, request.Sources, floor)
	}
	return use(options)
}

func keepDefaultBranches(
	ctx context.Context, view *store.View, stage *store.Stage, lost []reflog.Change,
) ([]reflog.Change, error) {
	return defaultbranch.Outlast(ctx, view, stage, lost)
}

// promotionOrder ends a voter's instance, since a promotion needs the data directory to itself.
type promotionOrder struct{ httpapi.PromoteRequest }

func (*promotionOrder) Error() string { return "the node is being promoted" }

// orderPromotion returns a plan only if that is what was asked for.
func (i *instance) orderPromotion(ctx context.Context, request httpapi.PromoteRequest) (Promotion, error) {
	switch epoch := i.store.Head().Epoch.Number; {
	case i.group == nil:
		return Promotion{}, errors.New("a follower needs a primary's certificate: stop it, and promote it with --config")
	case request.InDoubt.Check() != nil:
		return Promotion{}, request.InDoubt.Check()
	case request.Plan:
		return i.planWith(ctx, i.store, request, i.group.PlanPromotion)
	case httpapi.DoubtOf(ctx) != nil && (httpapi.IsImported(ctx) || i.store.Head().Position == 0 || i.group.IsLed()):
		// The node may be merely behind or cut off, and not know yet that this password has ended.
		return Promotion{}, httpapi.DoubtOf(ctx)
	case request.AboveEpoch == nil || *request.AboveEpoch < epoch:
		return Promotion{}, fmt.Errorf("above_epoch must be at least the node's own epoch, %d", epoch)
	case *request.AboveEpoch >= reflog.MaxEpoch:
		return Promotion{}, fmt.Errorf("above_epoch is %d, which no epoch can have been", *request.AboveEpoch)
	case !request.Force && len(request.Shown) == 0:
		if err := i.objectToBareOrder(ctx, request); err != nil {
			return Promotion{}, fmt.Errorf("%w; use `relaychain promote`, which asks the other nodes, or send force", err)
		}
	}
	i.stop(&promotionOrder{request})
	return Promotion{}, nil
}

// objectToBareOrder refuses what the command refuses when it is given no other node to ask.
func (i *instance) objectToBareOrder(ctx context.Context, request httpapi.PromoteRequest) error {
	plan, err := i.planWith(ctx, i.store, request, i.group.PlanPromotion)
	switch {
	case err != nil:
		return err
	case plan.Others, len(plan.Electorates) == 0: // only a sound Raft log of its own shows that it is alone
		return errors.New("no other node was asked, and one may have more")
	}
	return plan.Flaw(i.Config().Name)
}

func (o *promotionOrder) carryOut(ctx context.Context, n *Node) error {
	mark, err := n.Promote(ctx, o.PromoteRequest)
	if err != nil {
		return fmt.Errorf("promote: %w", err)
	}
	n.logger.Warn("promoted: this node is now the only voter", "epoch", mark.Epoch.Number, "position", mark.Position)
	return errReopen
}
