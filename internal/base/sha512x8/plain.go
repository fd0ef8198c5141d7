//go:build !amd64 || purego

package sha512x8

// Sum sets the sum of each message.
func Sum(messages Messages) { sumPlainly(messages) }
