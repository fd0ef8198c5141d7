package node

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
)

const probeInterval = time.Second

// probeDisk lets the watch learn of a hang that holds up only temporary files or the cache, or that no write has met yet. It
// syncs nothing, since that would delay the syncs that matter. A stop does not wait for it.
func (i *instance) probeDisk(ctx context.Context) {
	go func() {
		var file *os.File
		for parallel.Sleep(ctx, probeInterval) {
			_ = i.store.Disk().Call(func() (err error) { // a disk that fails does not hang, and the store reports that
				if file == nil {
					file, err = atomicfile.Anonymous(i.Config().Data)
				} else {
					_, err = file.WriteAt([]byte{0}, 0)
				}
				return err
			})
		}
		_ = file.Close()
	}()
}

func (i *instance) diskProblems() (problems []status.Problem) {
	report := func(text string) {
		problems = append(problems, status.Problem{Kind: status.Disk, Detail: fmt.Sprintf(text, i.Config().Name, disk.HangsAfter)})
	}
	if i.store.Disk().Longest() > disk.HangsAfter {
		report("%s has waited over %s for its disk to end a write, and saves nothing meanwhile")
	}
	if exchange := i.exchange.Load(); exchange != nil && exchange.LongestDiskRead() >= disk.HangsAfter {
		report("%s has waited over %s for its disk to read a chunk; the nodes below it ask others")
	}
	return problems
}
