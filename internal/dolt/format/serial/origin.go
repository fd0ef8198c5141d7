package serial

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Origin names the commits whose changes a squash, a cherry-pick or an amendment repeats: those that To reaches and
// From does not. It keeps neither from being collected. It is stored in the place of a Landmark, unseen by Dolt:
//
//	from(20) to(20) tag(4)
type Origin struct{ From, To chunk.Addr }

const (
	originTag  = "RCO1"
	originSize = 2*chunk.AddrSize + len(originTag)
)

func (b builder) origin(o Origin) { b.trailer(slices.Concat(o.From[:], o.To[:], []byte(originTag))) }

func (r *reader) origin(o object, slot int) Origin {
	data := r.trailer(o, slot, originSize, originTag)
	if data == nil {
		return Origin{}
	}
	return Origin{From: chunk.Addr(data), To: chunk.Addr(data[chunk.AddrSize:])}
}
