// Package sha512x8 computes the SHA-512 of many messages. With AVX-512 it takes eight at a time, each in a lane of the
// vector registers, and with AVX2 four. Elsewhere it uses the standard library.
package sha512x8

//go:generate go run -C gen . -out ../blocks_amd64.s -stubs ../blocks_amd64.go -pkg sha512x8

import "crypto/sha512"

// Messages is a list of messages, and the place for their sums.
type Messages interface {
	Len() int
	Message(i int) []byte
	SetSum(i int, sum [sha512.Size]byte)
}

func sumPlainly(messages Messages) {
	for i := range messages.Len() {
		messages.SetSum(i, sha512.Sum512(messages.Message(i)))
	}
}
