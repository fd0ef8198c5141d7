package primary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// A write's time is taken by its own voter, which may then wait for seconds for a leader. AS OF and undo take the time
// for that of the landing, so the leader dates a write anew if it comes late.

// maxLateness leaves a write alone that has come straight away. One that seems later than repo.MaxDisorder has met a
// wrong clock, which may be the leader's.
const maxLateness = 50 * time.Millisecond

func timeOfWrite(data []byte) time.Time {
	return time.UnixMicro(int64(binary.LittleEndian.Uint64(data[1:])))
}

// redate is consensus.Config.Redate, and so is called with mu held.
func (g *Group) redate(data []byte) []byte {
	if !isWrite(data) {
		return data
	}
	now := time.Now()
	if late := now.Sub(timeOfWrite(data)); late <= maxLateness || late > repo.MaxDisorder {
		return data
	}
	data = slices.Clone(data)
	binary.LittleEndian.PutUint64(data[1:], uint64(now.UnixMicro()))
	return data
}

// ifAsLogged returns p, which may be nil, unless the log has the write with another time.
func (p *preparedWrite) ifAsLogged(data []byte) *preparedWrite {
	if p == nil || !p.time.Equal(timeOfWrite(data)) {
		return nil
	}
	return p
}
