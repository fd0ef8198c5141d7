package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/files"
)

func (i *instance) verify(ctx context.Context, _ struct{}, progress func(httpapi.Progress)) (store.Verified, error) {
	verified, err := i.store.Verify(ctx, httpapi.Counting(progress))
	if i.group != nil {
		verified.Add(i.group.CheckRaftLog())
	}
	return verified, err
}

// VerifyStopped checks the data of a stopped node, or else a backup, and repairs it from the node's upstreams. A backup
// passes only if a promotion would take it.
func (n *Node) VerifyStopped(ctx context.Context, backup string, progress func(httpapi.Progress)) (store.Verified, error) {
	options := n.storeOptions()
	options.Dir, options.HistoryAsFound = cmp.Or(backup, options.Dir), true
	if backup != "" && !mayMend(backup) {
		lock, err := disk.LockShared(filepath.Join(backup, files.LockName))
		if err != nil {
			return store.Verified{}, fmt.Errorf("%s is locked: another node is using it (%w)", backup, err)
		}
		defer func() { _ = lock.Close() }()
		options.ReadOnly, options.Repair = true, nil
	}
	st, err := openExisting(options)
	if err != nil {
		return store.Verified{}, err
	}
	damage, err := machine.SpareForRaftLog(st, disk.System, options.Dir)
	if err != nil {
		return store.Verified{}, errors.Join(err, st.Close())
	}
	verify := st.Verify
	if backup != "" || st.IsSeed() {
		verify = st.VerifyBackup
	}
	verified, err := verify(ctx, httpapi.Counting(progress))
	verified.Add(damage)
	switch {
	case err != nil || backup == "":
	case verified.Partial:
		verified.Add(fmt.Errorf("%s is no backup: its node kept only some refs, or was still filling in", backup))
	case len(verified.Problems) == 0:
		if flaw := n.flawOf(ctx, st, backup); flaw != nil {
			verified.Add(fmt.Errorf("%s is no backup: %w", backup, flaw))
		}
	}
	return verified, errors.Join(err, st.Close())
}

// mayMend is false for a backup that cannot be written, or that is being served.
func mayMend(backup string) bool {
	if !store.Exists(backup) {
		return false
	}
	locked, err := files.Lock(disk.System, backup)
	return err == nil && locked.Close() == nil
}

// flawOf plans the promotion of a backup.
func (n *Node) flawOf(ctx context.Context, st *store.Store, backup string) error {
	plan, err := promotion.MakePlan(ctx, n.promoteOptions(st, backup))
	if err != nil {
		return err
	}
	return Promotion{Plan: plan, SetAside: setAsideIn(backup)}.Flaw("its node")
}
