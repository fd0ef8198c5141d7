package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// AVX2 has half the lanes, no rotation, and too few registers for the schedule, which therefore lies on the stack.

const narrowLanes, narrowSize = 4, 32

var (
	narrowWorking = []VecPhysical{Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7}
	narrowSpare   = []VecPhysical{Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15}
)

func blocksAVX2(constants, byteSwap Mem) {
	TEXT("blocksAVX2", 0, signature)
	Pragma("noescape")
	Doc("blocksAVX2 is blocksAVX512 for the first four lanes.")
	state, data := Mem{Base: Load(Param("state"), GP64())}, Mem{Base: Load(Param("data"), GP64())}
	count, offset, words := Load(Param("count"), GP64()), GP64(), GP64()
	XORQ(offset, offset)
	LEAQ(AllocLocal((rounds+1)*narrowSize).Offset(narrowSize-1), words)
	ANDQ(I8(-narrowSize), words)

	Label("block")
	for t := 0; t < len(schedule); t += narrowLanes {
		loadNarrowWords(Mem{Base: words}.Offset(t*narrowSize), data, offset, byteSwap)
		ADDQ(U8(narrowSize), offset)
	}
	// at is eight times the number of a round.
	at, table := GP64(), GP64()
	word := Mem{Base: words, Index: at, Scale: narrowSize / 8}
	for i, w := range narrowWorking {
		VMOVDQU(state.Offset(i*vectorSize), w)
	}
	LEAQ(constants, table)
	round := func(t int) {
		narrowRound(t, word.Offset(t*narrowSize), Mem{Base: table, Index: at, Scale: 1}.Offset(8*t))
	}
	XORQ(at, at)
	loop("early", at, rounds-len(schedule), func(t int) {
		round(t)
		extendNarrowSchedule(word.Offset((t + len(schedule)) * narrowSize))
	})
	loop("late", at, rounds, round)
	for i, w := range narrowWorking {
		VPADDQ(state.Offset(i*vectorSize), w, w)
		VMOVDQU(w, state.Offset(i*vectorSize))
	}
	DECQ(count)
	JNZ(LabelRef("block"))
	VZEROUPPER()
	RET()
}

// loop goes through the rounds up to end, with a whole turn of the registers' roles in its body.
func loop(label string, at Register, end int, body func(t int)) {
	Label(label)
	for t := range narrowWorking {
		body(t)
	}
	ADDQ(U8(8*len(narrowWorking)), at)
	CMPQ(at, U32(8*end))
	JB(LabelRef(label))
}

// loadNarrowWords reads four big-endian words of each message, and transposes them in two steps.
func loadNarrowWords(words, data Mem, offset Register, byteSwap Mem) {
	const lowHalves, highHalves = U8(0x20), U8(0x31)
	rows, pairs := narrowSpare[:narrowLanes], narrowSpare[narrowLanes:]
	for lane, row := range rows {
		message := GP64()
		MOVQ(data.Offset(8*lane), message)
		VMOVDQU(Mem{Base: message, Index: offset, Scale: 1}, row)
		VPSHUFB(byteSwap, row, row)
	}
	for i := 0; i < narrowLanes; i += 2 {
		VPUNPCKLQDQ(rows[i+1], rows[i], pairs[i])
		VPUNPCKHQDQ(rows[i+1], rows[i], pairs[i+1])
	}
	for i := range narrowLanes / 2 {
		VPERM2I128(lowHalves, pairs[i+2], pairs[i], rows[i])
		VPERM2I128(highHalves, pairs[i+2], pairs[i], rows[i+2])
	}
	for i, row := range rows {
		VMOVDQA(row, words.Offset(i*narrowSize))
	}
}

func extendNarrowSchedule(word Mem) {
	earlier := func(n int) Mem { return word.Offset(-n * narrowSize) }
	sum, x := narrowSpare[2], narrowSpare[3]
	VMOVDQA(earlier(16), sum)
	VPADDQ(earlier(7), sum, sum)
	VMOVDQA(earlier(15), x)
	addNarrowSigma(sum, x, []U8{1, 8, 7}, 2)
	VMOVDQA(earlier(2), x)
	addNarrowSigma(sum, x, []U8{19, 61, 6}, 2)
	VMOVDQA(sum, word)
}

func narrowRound(t int, word, k Mem) {
	role := func(i int) VecPhysical { return narrowWorking[(i+rounds-t)%len(narrowWorking)] }
	a, b, c, d, e, f, g, h := role(0), role(1), role(2), role(3), role(4), role(5), role(6), role(7)
	x, y := narrowSpare[2], narrowSpare[3]
	VPBROADCASTQ(k, x)
	VPADDQ(word, x, x)
	VPADDQ(x, h, h)
	addChoice(h, e, f, g)
	addNarrowSigma(h, e, []U8{14, 18, 41}, 3)
	VPADDQ(h, d, d)
	VPXOR(b, c, y) // a decides the majority where the other two differ
	addChoice(h, y, a, b)
	addNarrowSigma(h, a, []U8{28, 34, 39}, 3)
}

// addChoice adds the bits of set where mask has ones, and otherwise those of unset.
func addChoice(sum, mask, set, unset VecPhysical) {
	x := narrowSpare[2]
	VPXOR(set, unset, x)
	VPAND(mask, x, x)
	VPXOR(unset, x, x)
	VPADDQ(x, sum, sum)
}

// addNarrowSigma adds to sum the XOR of some shifts of x to the right, of which the first are rotations.
func addNarrowSigma(sum, x VecPhysical, shifts []U8, rotations int) {
	right, left, part := narrowSpare[0], narrowSpare[1], narrowSpare[4]
	combine := func(into VecPhysical, shift func(...Op), counts []U8) {
		shift(counts[0], x, into)
		for _, count := range counts[1:] {
			shift(count, x, part)
			VPXOR(part, into, into)
		}
	}
	var back []U8
	for _, count := range shifts[:rotations] {
		back = append(back, 64-count)
	}
	combine(right, VPSRLQ, shifts)
	combine(left, VPSLLQ, back)
	VPXOR(left, right, right)
	VPADDQ(right, sum, sum)
}
