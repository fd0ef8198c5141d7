package node

import (
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// hungAfter is far longer than a busy disk takes for one chunk.
const hungAfter = 5 * time.Second

func (i *instance) diskProblems() []status.Problem {
	if exchange := i.exchange.Load(); exchange == nil || exchange.LongestDiskRead() < hungAfter {
		return nil
	}
	return []status.Problem{{Kind: status.Disk, Detail: fmt.Sprintf(
		"%s has waited over %s for its disk to read a chunk; the nodes below it ask others", i.Config().Name, hungAfter)}}
}
