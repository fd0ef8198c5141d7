package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/primary/milestone"
)

// milestonePlaces are where a voter may record how far it has come. A restore of the data directory leaves both alone.
type milestonePlaces struct{ besideConfig, besideData string }

func (n *Node) milestonePlaces() milestonePlaces {
	const suffix = ".reached"
	return milestonePlaces{n.opts.Config + suffix, filepath.Clean(n.Config().Data) + suffix}
}

func (n *Node) milestones(file string) milestone.Places {
	key := n.ClusterID() + "/" + n.Config().Name // containers that share the memory may have the same paths
	memory := volatile.Of(volatile.Dir, n.opts.Config, key)
	memory.Inherit()
	return milestone.Places{
		File: file, Memory: memory, Note: volatile.Of(volatile.Dir, n.opts.Config, key+"/note"), Cluster: n.ClusterID(),
		Namesakes: memory.Namesakes(n.Config().Data, n.opts.Config, file),
	}
}

// inUse is the place beside the data once that has been needed, since the other is out of date from then on.
func (p milestonePlaces) inUse() string {
	if _, err := os.Stat(p.besideData); err == nil {
		return p.besideData
	}
	return p.besideConfig
}

// choose fails if the voter could record nothing, since it would then take writes on an old copy of its data.
func (p milestonePlaces) choose(checkWritable func(path string) error) (string, error) {
	path := p.inUse()
	refusal := checkWritable(path)
	if refusal == nil {
		return path, nil
	}
	if checkWritable(p.besideData) != nil {
		return "", fmt.Errorf("a primary must record how far it has come outside its data directory, or it could not "+
			"tell an old copy of that: let it write %s or %s: %w", p.besideConfig, p.besideData, refusal)
	}
	recorded, err := os.ReadFile(path)
	if err == nil {
		err = atomicfile.Write(p.besideData, recorded, 0o644)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return p.besideData, nil
}

// checkReplaceable says whether atomicfile.Write is allowed at path. A full disk is no reason, since that passes.
func checkReplaceable(path string) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return unix.Access(filepath.Dir(path), unix.W_OK)
}
