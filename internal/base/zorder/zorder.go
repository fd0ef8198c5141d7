// Package zorder lays the plane of doubles along a Z-order curve, as the keys of Dolt's spatial indexes do.
// Stored trees and patches depend on its answers.
package zorder

import "encoding/binary"

// Size is the length of a place on the curve.
const Size = 16

// Sortable takes the bits of a double, and gives an integer that orders as the double does.
func Sortable(bits uint64) uint64 {
	if bits>>63 == 1 {
		return ^bits
	}
	return bits | 1<<63
}

// Unsortable undoes Sortable.
func Unsortable(sortable uint64) uint64 {
	if sortable>>63 == 0 {
		return ^sortable
	}
	return sortable &^ (1 << 63)
}

// Weave gives the place of a corner, whose x and y are Sortable.
func Weave(corner [2]uint64) (place [Size]byte) {
	binary.BigEndian.PutUint64(place[:], spread(corner[0]>>32)|spread(corner[1]>>32)<<1)
	binary.BigEndian.PutUint64(place[8:], spread(corner[0])|spread(corner[1])<<1)
	return place
}

// Unweave undoes Weave.
func Unweave(place [Size]byte) (corner [2]uint64) {
	high, low := binary.BigEndian.Uint64(place[:]), binary.BigEndian.Uint64(place[8:])
	return [2]uint64{gather(high)<<32 | gather(low), gather(high>>1)<<32 | gather(low>>1)}
}

// spread moves bit i of the low half to bit 2i.
func spread(v uint64) uint64 {
	v &= 0xffffffff
	v = (v | v<<16) & 0x0000ffff0000ffff
	v = (v | v<<8) & 0x00ff00ff00ff00ff
	v = (v | v<<4) & 0x0f0f0f0f0f0f0f0f
	v = (v | v<<2) & 0x3333333333333333
	return (v | v<<1) & 0x5555555555555555
}

// gather undoes spread.
func gather(v uint64) uint64 {
	v &= 0x5555555555555555
	v = (v | v>>1) & 0x3333333333333333
	v = (v | v>>2) & 0x0f0f0f0f0f0f0f0f
	v = (v | v>>4) & 0x00ff00ff00ff00ff
	v = (v | v>>8) & 0x0000ffff0000ffff
	return (v | v>>16) & 0xffffffff
}
