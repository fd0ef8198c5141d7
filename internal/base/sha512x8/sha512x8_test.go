package sha512x8

import (
	"crypto/sha512"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type list struct {
	messages [][]byte
	sums     [][sha512.Size]byte
}

func (l list) Len() int                            { return len(l.messages) }
func (l list) Message(i int) []byte                { return l.messages[i] }
func (l list) SetSum(i int, sum [sha512.Size]byte) { l.sums[i] = sum }

var ways = map[string]func(Messages){"lanes": Sum, "plain": sumPlainly}

func randomList(sizes []int) list {
	l, random := list{sums: make([][sha512.Size]byte, len(sizes))}, rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		var message []byte
		message = append(message, make([]byte, size)...)
		_, _ = random.Read(message)
		l.messages = append(l.messages, message)
	}
	return l
}

func requireAgreement(t require.TestingT, sizes []int) {
	want := randomList(sizes)
	sumPlainly(want)
	for name, sum := range ways {
		got := randomList(sizes)
		sum(got)
		require.Equal(t, want.sums, got.sums, name)
	}
}

func TestEveryPaddingAgreesWithTheStandardLibrary(t *testing.T) {
	sizes := make([]int, 4*sha512.BlockSize)
	for i := range sizes {
		sizes[i] = i
	}
	requireAgreement(t, sizes)
}

func TestUnevenMessagesAgreeWithTheStandardLibrary(t *testing.T) {
	size := rapid.OneOf(rapid.IntRange(0, 300), rapid.IntRange(0, 9000), rapid.IntRange(127<<10, 129<<10))
	rapid.Check(t, func(t *rapid.T) { requireAgreement(t, rapid.SliceOfN(size, 0, 40).Draw(t, "sizes")) })
}

func BenchmarkSum(b *testing.B) {
	sizes, total := make([]int, 64), 0
	for i := range sizes {
		sizes[i] = 2000 + i*997%4000
		total += sizes[i]
	}
	messages := randomList(sizes)
	for name, sum := range ways {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(total))
			for b.Loop() {
				sum(messages)
			}
		})
	}
}
