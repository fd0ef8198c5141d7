package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
)

// bootstrapPatience is how long a primary may take to become a founder, or to be ready.
const bootstrapPatience = time.Minute

const afterLoss = "A cluster is bootstrapped only once. If it has lost its primaries' disks, promote a survivor or " +
	"restore a backup (docs/guides/runbook.md)"

// Bootstrapped is the first group of a cluster.
type Bootstrapped struct {
	Voters []primary.Voter `json:"voters"`
	// Unreached names the followers that were down, and so could not say whether they have data.
	Unreached []string `json:"unreached,omitempty"`
}

// Bootstrap has the empty primaries of dir form the cluster's first group, and waits until all are ready.
//
// It makes founders of a bare majority, in the order of their names, and the rest join as emptied voters do. The first
// election then needs every founder. So one that has seen none proves that the group has never run, and another run may go on.
func Bootstrap(ctx context.Context, dir provision.Dir, login httpapi.Login) (Bootstrapped, error) {
	b := &bootstrap{dir: dir, login: login}
	defer b.close()
	if err := b.list(); err != nil {
		return Bootstrapped{}, err
	}
	if err := b.survey(ctx); err != nil {
		return Bootstrapped{}, fmt.Errorf("nothing was changed:\n%w", err)
	}
	if err := b.found(ctx); err != nil {
		return Bootstrapped{}, fmt.Errorf("%w\nIt is safe to run this command again", err)
	}
	for _, p := range b.primaries {
		if err := await(ctx, p.client.Ready); err != nil {
			return Bootstrapped{}, fmt.Errorf("the group is founded, but %s is not ready; see `relaychain status`: %w", p.name, err)
		}
	}
	return b.Bootstrapped, nil
}

type bootstrap struct {
	Bootstrapped
	dir       provision.Dir
	login     httpapi.Login
	primaries []*firstPrimary
	followers []config.Node
}

type firstPrimary struct {
	name   string
	client *httpapi.Client
	httpapi.Beginning
}

// list reads the directory.
func (b *bootstrap) list() error {
	if !b.dir.Exists() {
		return fmt.Errorf("%s is not a directory that `relaychain init` made", b.dir)
	}
	names, err := b.dir.Names()
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return fmt.Errorf("%s has no node's directory in it; name the one that holds them all", b.dir)
	}
	for _, name := range names {
		cfg, err := config.Read(b.dir.Config(name))
		switch {
		case err != nil:
			return err
		case cfg.Name != name:
			return fmt.Errorf("%s is the configuration of %s, and not of %s", b.dir.Config(name), cfg.Name, name)
		case cfg.Role != status.Primary:
			b.followers = append(b.followers, cfg)
			continue
		}
		client, err := Connect(b.dir.Config(name), b.login)
		if err != nil {
			return err
		}
		b.primaries = append(b.primaries, &firstPrimary{name: name, client: client})
		b.Voters = append(b.Voters, primary.Voter{Name: name, Address: cfg.Peer()})
	}
	_, err = primary.FirstMembers(b.Voters)
	return err
}

func (b *bootstrap) close() {
	for _, p := range b.primaries {
		p.client.Close()
	}
}

func (b *bootstrap) call(ctx context.Context, p *firstPrimary, act bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	p.Beginning, err = p.client.Bootstrap(ctx, httpapi.BootstrapRequest{Name: p.name, Voters: b.Voters, Act: act})
	if err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// survey asks every node, and returns all that speaks against a bootstrap.
func (b *bootstrap) survey(ctx context.Context) error {
	wasBootstrapped := b.dir.WasBootstrapped() // first, since another run writes that after its first founder
	failures, followers := make([]error, len(b.primaries)), make([]Survivor, len(b.followers))
	var asking sync.WaitGroup
	for i, p := range b.primaries {
		asking.Go(func() { failures[i] = b.call(ctx, p, false) })
	}
	for i, cfg := range b.followers {
		followers[i] = Survivor{Name: cfg.Name, role: cfg.Role}
		asking.Go(func() { followers[i].ask(ctx, b.dir.Config(cfg.Name), b.login) })
	}
	asking.Wait()

	var pasts []error
	for _, p := range b.primaries {
		if p.Past != "" {
			pasts = append(pasts, fmt.Errorf("%s: %s", p.name, p.Past))
		}
	}
	for _, f := range followers {
		switch {
		case f.Position > 0:
			pasts = append(pasts, fmt.Errorf("%s: it has data, up to position %d", f.Name, f.Position))
		case f.Unasked:
			failures = append(failures, fmt.Errorf("%s: it is in reach, and may have data: %s", f.Name, f.Error))
		case f.Error != "":
			b.Unreached = append(b.Unreached, f.Name)
		}
	}
	switch failure := errors.Join(failures...); {
	case len(pasts) > 0:
		return fmt.Errorf("%w\n%s", errors.Join(append(pasts, failure)...), afterLoss)
	case failure != nil:
		return fmt.Errorf("%w\nEvery primary must answer and agree, and so must each follower that runs", failure)
	case b.dir.LastEpoch() > 0:
		return fmt.Errorf("a promotion was made with %s\n%s", b.dir, afterLoss)
	case wasBootstrapped && len(b.empty()) == len(b.primaries):
		return fmt.Errorf("%s says that the cluster was bootstrapped before\n%s. If it never took a write, remove that file",
			b.dir.BootstrapRecord(), afterLoss)
	}
	return nil
}

func (b *bootstrap) empty() []*firstPrimary {
	return slices.DeleteFunc(slices.Clone(b.primaries), func(p *firstPrimary) bool { return p.Founded })
}

// found writes the record before the last founder lets the group run, and no sooner.
func (b *bootstrap) found(ctx context.Context) error {
	empty, minority := b.empty(), (len(b.primaries)-1)/2
	wanted := empty[:max(0, len(empty)-minority)]
	last := max(0, len(wanted)-1)
	if err := b.makeFounders(ctx, wanted[:last]); err != nil {
		return err
	}
	if err := b.dir.RecordBootstrap(); err != nil {
		return err
	}
	return b.makeFounders(ctx, wanted[last:])
}

func (b *bootstrap) makeFounders(ctx context.Context, primaries []*firstPrimary) error {
	for _, p := range primaries {
		if err := b.call(ctx, p, true); err != nil {
			return err
		}
		if p.Past != "" {
			return fmt.Errorf("%s has changed since it was asked: %s", p.name, p.Past)
		}
		err := await(ctx, func(ctx context.Context) error {
			if err := b.call(ctx, p, false); err != nil || p.Beginning != (httpapi.Beginning{}) {
				return err
			}
			return errors.New("it is still empty")
		})
		if err != nil {
			return fmt.Errorf("%s took the order, but is no founder; see its log: %w", p.name, err)
		}
	}
	return nil
}

// await repeats check until it passes, and else returns its last failure.
func await(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, bootstrapPatience)
	defer cancel()
	for {
		if err := check(ctx); err == nil || !parallel.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
