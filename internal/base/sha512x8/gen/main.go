// Command gen writes the assembly of package sha512x8. It is a module of its own, so that the product does not depend
// on avo. The names of words and functions are those of FIPS 180-4.
package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	lanes, rounds = 8, 80
	vectorSize    = 64
	// These are truth tables for VPTERNLOGQ.
	xor3, choose, majority = U8(0x96), U8(0xca), U8(0xe8)
)

// A register has the same word of all eight messages.
var (
	working  = []VecPhysical{Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7}
	schedule = []VecPhysical{Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23}
	spare    = []VecPhysical{Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31}
)

func main() {
	ConstraintExpr("!purego")
	constants, byteSwap := roundConstants(), byteSwapMask()
	blocksAVX512(constants, byteSwap)
	blocksAVX2(constants, byteSwap)
	Generate()
}

const signature = "func(state *[8][8]uint64, data *[8]*byte, count int)"

func blocksAVX512(constants, byteSwap Mem) {
	TEXT("blocksAVX512", NOSPLIT, signature)
	Pragma("noescape")
	Doc("blocksAVX512 hashes count blocks, at least one, from each of data. state[w][l] is word w of lane l.")
	state, data := Mem{Base: Load(Param("state"), GP64())}, Mem{Base: Load(Param("data"), GP64())}
	count, offset := Load(Param("count"), GP64()), GP64()
	XORQ(offset, offset)
	for i, word := range working {
		VMOVDQU64(state.Offset(i*vectorSize), word)
	}

	Label("block")
	for _, words := range [][]VecPhysical{schedule[:lanes], schedule[lanes:]} {
		loadWords(words, data, offset, byteSwap)
		ADDQ(U8(vectorSize), offset)
	}
	for t := range rounds {
		if t >= len(schedule) {
			extendSchedule(t)
		}
		round(t, constants.Offset(8*t))
	}
	for i, word := range working {
		VPADDQ(state.Offset(i*vectorSize), word, word)
		VMOVDQU64(word, state.Offset(i*vectorSize))
	}
	DECQ(count)
	JNZ(LabelRef("block"))
	VZEROUPPER()
	RET()
}

// loadWords reads eight big-endian words of each message, and transposes them in three steps.
func loadWords(words []VecPhysical, data Mem, offset Register, byteSwap Mem) {
	const evenQuarters, oddQuarters = U8(0x88), U8(0xdd)
	for lane := range lanes {
		message := GP64()
		MOVQ(data.Offset(8*lane), message)
		VMOVDQU64(Mem{Base: message, Index: offset, Scale: 1}, spare[lane])
	}
	for i := 0; i < lanes; i += 2 {
		VPUNPCKLQDQ(spare[i+1], spare[i], words[i])
		VPUNPCKHQDQ(spare[i+1], spare[i], words[i+1])
	}
	for _, i := range []int{0, 1, 4, 5} {
		VSHUFI64X2(evenQuarters, words[i+2], words[i], spare[i])
		VSHUFI64X2(oddQuarters, words[i+2], words[i], spare[i+2])
	}
	for i := range lanes / 2 {
		VSHUFI64X2(evenQuarters, spare[i+4], spare[i], words[i])
		VSHUFI64X2(oddQuarters, spare[i+4], spare[i], words[i+4])
	}
	for _, word := range words {
		VPSHUFB(byteSwap, word, word)
	}
}

func w(t int) VecPhysical { return schedule[t%len(schedule)] }

// extendSchedule puts word t in the place of word t-16.
func extendSchedule(t int) {
	addSigma(w(t), w(t-15), 1, 8, VPSRLQ, 7)
	VPADDQ(w(t-7), w(t), w(t))
	addSigma(w(t), w(t-2), 19, 61, VPSRLQ, 6)
}

// round moves no register. Their roles turn by one instead.
func round(t int, k Mem) {
	role := func(i int) VecPhysical { return working[(i+rounds-t)%len(working)] }
	a, b, c, d, e, f, g, h := role(0), role(1), role(2), role(3), role(4), role(5), role(6), role(7)
	VPADDQ_BCST(k, w(t), spare[3])
	VPADDQ(spare[3], h, h)
	addLogic(h, choose, e, f, g)
	addSigma(h, e, 14, 18, VPRORQ, 41)
	VPADDQ(h, d, d)
	addLogic(h, majority, a, b, c)
	addSigma(h, a, 28, 34, VPRORQ, 39)
}

// addSigma adds to sum the XOR of two rotations of x, and of a third rotation or a shift.
func addSigma(sum, x VecPhysical, first, second U8, last func(...Op), third U8) {
	VPRORQ(first, x, spare[0])
	VPRORQ(second, x, spare[1])
	last(third, x, spare[2])
	VPTERNLOGQ(xor3, spare[2], spare[1], spare[0])
	VPADDQ(spare[0], sum, sum)
}

func addLogic(sum VecPhysical, table U8, x, y, z VecPhysical) {
	VMOVDQA64(x, spare[3])
	VPTERNLOGQ(table, z, y, spare[3])
	VPADDQ(spare[3], sum, sum)
}

// roundConstants are the first 64 bits of the fractions of the cube roots of the first primes.
func roundConstants() Mem {
	table := GLOBL("roundConstants", RODATA|NOPTR)
	for n, t := big.NewInt(2), 0; t < rounds; n.Add(n, big.NewInt(1)) {
		if !n.ProbablyPrime(0) {
			continue
		}
		cube, root := new(big.Int).Lsh(n, 3*64), new(big.Int)
		for bit := 64 + 3; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(cube) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		DATA(8*t, U64(root.Mod(root, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()))
		t++
	}
	return table
}

func byteSwapMask() Mem {
	mask := GLOBL("byteSwap", RODATA|NOPTR)
	for at := 0; at < vectorSize; at += 16 {
		DATA(at, U64(0x0001020304050607))
		DATA(at+8, U64(0x08090a0b0c0d0e0f))
	}
	return mask
}
