package room

import "github.com/relaychain/relaychain/internal/store"

// startingLeeway is for a voter that starts inside its margin. It is small, or each restart would eat the reserve.
const startingLeeway = 1 << 20

func marginOf(disk store.Room) int64 { return min(disk.Total/8, maxMargin) }

// leeway is how much more a voter may store before it must sit out, and so stop answering reads. It may always use half
// its margin. If another program has taken that, the store may still grow by as much, or by a quarter of what is free,
// since following a quiet log takes next to no room.
type leeway struct {
	// atRest is the disk when no collection last ran.
	atRest store.Room
	// base is the store's size when the margin was last whole, and growth how far it may grow beyond that.
	base, growth int64
}

// observe returns the disk as it will be once a collection has given back the room of its copies.
func (l *leeway) observe(disk store.Room) (lasting store.Room) {
	if margin := marginOf(disk); disk.Spare >= margin {
		l.base, l.growth = disk.Used, margin/2
	} else if l.growth == 0 {
		l.base, l.growth = disk.Used, startingLeeway
	}
	if !disk.Collecting {
		l.atRest = disk
	}
	borrowed := max(0, l.atRest.Spare+l.atRest.Used-disk.Used-disk.Spare)
	disk.Spare += borrowed
	disk.Free += borrowed
	return disk
}

// left is negative once the leeway is used up.
func (l *leeway) left(disk store.Room) int64 {
	grown := disk.Used - l.base
	return max(disk.Spare-marginOf(disk)/2, min(l.growth-grown, (disk.Free+grown)/4-grown, disk.Free/4))
}
