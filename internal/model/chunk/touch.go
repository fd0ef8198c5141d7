package chunk

import (
	"runtime"
	"unsafe"
)

// Touch reads a byte of each line of a chunk that is about to be used in full. The CPU fetches those lines together,
// where a search or a parser would wait for one after another.
func Touch(data []byte) {
	const cacheLine = 64
	var sum byte
	for i := 0; i < len(data); i += cacheLine {
		sum += data[i]
	}
	runtime.KeepAlive(sum)
}

// TouchList is Touch for the memory of any list, without what its items point to.
func TouchList[T any](list []T) {
	var item T
	Touch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(item)))) //nolint:gosec // only read
}
