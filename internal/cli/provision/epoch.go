package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func (d Dir) lastEpochPath() string { return filepath.Join(string(d), "last-epoch") }

// LastEpoch is that of the latest promotion that was made with d, or zero. It orders two promotions whose nodes never
// met, whatever their clocks say.
func (d Dir) LastEpoch() uint64 {
	if d == "" {
		return 0
	}
	text, _ := os.ReadFile(d.lastEpochPath())
	epoch, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil || epoch >= reflog.MaxEpoch {
		return 0
	}
	return epoch
}

// RecordEpoch sets LastEpoch.
func (d Dir) RecordEpoch(epoch uint64) error {
	if d == "" {
		return nil
	}
	return atomicfile.Write(d.lastEpochPath(), fmt.Appendln(nil, epoch), 0o644)
}
