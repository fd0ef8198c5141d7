package store

import (
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// recentEdits keeps the latest versions of edited chunks after their flush. Queries are about to read those, and the next
// patches build on them, and each would cost two reads and two decodings. The zero value keeps nothing.
type recentEdits struct{ cache *addrcache.Cache[recentEdit] }

// recentEdit is a chunk whose record lies at a location. Its next version would be a delta on base.
type recentEdit struct {
	data []byte
	at   pack.Location
	base deltaBase
}

func newRecentEdits(maxBytes int64) recentEdits {
	const typicalBytes, overhead = 4 << 10, 160
	if maxBytes == 0 {
		return recentEdits{}
	}
	weigh := func(e recentEdit) int { return overhead + cap(e.data) + cap(e.base.latest) }
	return recentEdits{addrcache.New(maxBytes, typicalBytes, weigh)}
}

// get returns the chunk of an entry of the index, unless its record has been written anew since.
func (r recentEdits) get(entry index.Entry) (edit recentEdit, found bool) {
	if r.cache != nil {
		edit, found = r.cache.Get(entry.Addr)
	}
	return edit, found && edit.at == entry.Location
}

func (r recentEdits) keep(addr chunk.Addr, edit recentEdit) {
	if r.cache != nil {
		r.cache.Set(addr, edit)
	}
}

// drop is for a chunk from which a later version has been made.
func (r recentEdits) drop(addr chunk.Addr) {
	if r.cache != nil {
		r.cache.Delete(addr)
	}
}
