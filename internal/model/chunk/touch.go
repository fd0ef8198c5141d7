package chunk

import "runtime"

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
