package functions

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Many of the engine's functions on texts count bytes for characters, ignore the collation, or fail for an argument
// that is a BLOB, a number, a date or the member of a SET.
func TextFunctions() hook.Correction {
	int32s, many := AlwaysOf(types.Int32), anyNumberOfArguments
	return hook.Correction{Name: "textfunctions", Syntax: callTextFunctions,
		Functions: formulaFunctions(
			Formula{Names: "length octet_length", Fewest: 1, Most: 1, Result: int32s, compute: byteLength(1)},
			Formula{Names: "bit_length", Fewest: 1, Most: 1, Result: AlwaysOf(types.Int64), compute: byteLength(8)},
			Formula{Names: "char_length character_length", Fewest: 1, Most: 1, Result: int32s, compute: charLength},
			Formula{Names: "ascii", Fewest: 1, Most: 1, Result: AlwaysOf(types.Uint8), compute: firstByte},
			Formula{Names: "ord", Fewest: 1, Most: 1, Result: AlwaysOf(types.Int64), compute: firstCharacter},
			Formula{Names: "reverse", Fewest: 1, Most: 1, Result: likeFirstText, compute: reverseText},
			Formula{Names: "left", Fewest: 2, Most: 2, Result: likeFirstText, compute: leftPart},
			Formula{Names: "right", Fewest: 2, Most: 2, Result: likeFirstText, compute: rightPart},
			Formula{Names: "substring substr mid", Fewest: 2, Most: 3, Result: likeFirstText, compute: middlePart},
			Formula{Names: "substring_index", Fewest: 3, Most: 3, Result: likeFirstText, compute: delimitedPart},
			Formula{
				Names: "ltrim", Fewest: 1, Most: 1, Result: likeFirstText, compute: withoutSpaces(strings.TrimLeft),
			},
			Formula{
				Names: "rtrim", Fewest: 1, Most: 1, Result: likeFirstText, compute: withoutSpaces(strings.TrimRight),
			},
			trimming(sqlparser.Leading, "leading"), trimming(sqlparser.Trailing, "trailing"),
			trimming(sqlparser.Both, "both"),
			Formula{Names: "concat", Fewest: 1, Most: many, Result: textFrom(0), compute: concatenate},
			Formula{
				Names: "concat_ws", Fewest: 2, Most: many, Result: textFrom(0), takesNull: true, compute: joinTexts,
			},
			Formula{Names: "repeat", Fewest: 2, Most: 2, Result: textOfFirst, compute: repeatText},
			Formula{Names: "space", Fewest: 1, Most: 1, Result: plainText, compute: repeatSpace},
			Formula{Names: "lpad", Fewest: 3, Most: 3, Result: textOfFirst, compute: padding(true)},
			Formula{Names: "rpad", Fewest: 3, Most: 3, Result: textOfFirst, compute: padding(false)},
			Formula{
				Names: "replace", Fewest: 3, Most: 3, Result: textOfFirst, compute: replaceText,
				format: spaced("replace"),
			},
			Formula{Names: "insert", Fewest: 4, Most: 4, Result: textOfFirst, compute: insertText},
			Formula{Names: "quote", Fewest: 1, Most: 1, Result: textOfFirst, takesNull: true, compute: quoteText},
			Formula{Names: "elt", Fewest: 2, Most: many, Result: textFrom(1), takesNull: true, compute: pickText},
			Formula{Names: "make_set", Fewest: 2, Most: many, Result: textFrom(1), takesNull: true, compute: pickTexts},
			Formula{Names: "instr", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64), compute: locating(1, 0)},
			Formula{Names: "locate", Fewest: 2, Most: 3, Result: int32s, compute: locating(0, 1)},
			Formula{Names: "strcmp", Fewest: 2, Most: 2, Result: int32s, compute: compareTexts},
			Formula{
				Names: "field", Fewest: 2, Most: many, Result: AlwaysOf(types.Int64), takesNull: true,
				compute: findField,
			},
			Formula{Names: "find_in_set", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64), compute: findInSet},
			Formula{Names: "hex", Fewest: 1, Most: 1, Result: plainText, compute: toHex},
			Formula{Names: "unhex", Fewest: 1, Most: 1, Result: AlwaysOf(types.LongBlob), compute: fromHex},
			Formula{Names: "to_base64", Fewest: 1, Most: 1, Result: plainText, compute: toBase64},
			Formula{Names: "crc32", Fewest: 1, Most: 1, Result: AlwaysOf(types.Uint32), compute: checksum},
			Formula{Names: "md5", Fewest: 1, Most: 1, Result: plainText, compute: digestBy(md5.New)},
			Formula{Names: "sha1 sha", Fewest: 1, Most: 1, Result: plainText, compute: digestBy(sha1.New)},
			Formula{Names: "sha2", Fewest: 2, Most: 2, Result: plainText, compute: digestOfSize},
		)}
}

// TrimFunction begins the names of the calls that TRIM is restated as.
const TrimFunction = "relaychain_trim_"

// callTextFunctions is for those with a syntax of their own, which the planner does not look up by name.
func callTextFunctions(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.TrimExpr:
		return syntax.Apply(TrimFunction+n.Dir, n.Str, n.Pattern), nil
	case *sqlparser.SubstrExpr:
		args := []sqlparser.Expr{n.StrVal, n.From}
		if n.Name != nil {
			args[0] = n.Name
		}
		if n.To != nil {
			args = append(args, n.To)
		}
		return syntax.Apply("substring", args...), nil
	}
	return node, nil
}

func plainText(ctx *sql.Context, _ []sql.Expression) sql.Type {
	return LongStringOf(ctx.GetCollation())
}

// textFrom is the type of a text that is made of the arguments from one on.
func textFrom(first int) resultType {
	return func(ctx *sql.Context, args []sql.Expression) sql.Type {
		collation, _ := SharedCollation(ctx, args[first:])
		return LongStringOf(collation)
	}
}

func textOfFirst(ctx *sql.Context, args []sql.Expression) sql.Type { return textFrom(0)(ctx, args[:1]) }

// likeFirstText keeps the length of the first argument, so that the result can be indexed.
func likeFirstText(ctx *sql.Context, args []sql.Expression) sql.Type {
	long := textOfFirst(ctx, args).(sql.StringType)
	typ, ok := args[0].Type(ctx).(sql.StringType)
	switch {
	case !ok || typ.Collation() != long.Collation():
		return long
	case typ.Type() == sqltypes.Char:
		return types.MustCreateString(sqltypes.VarChar, typ.Length(), typ.Collation())
	case typ.Type() == sqltypes.Binary:
		return types.MustCreateBinary(sqltypes.VarBinary, typ.Length())
	}
	return typ
}

// characters is a text that is measured and cut in characters, or in bytes if it is binary.
type characters struct {
	text   string
	binary bool
}

func (a *formulaArgs) characters(i int) characters {
	return characters{a.text(i), coerce.IsBinary(a.call.argTypes[0])}
}

func (c characters) length() int {
	if c.binary {
		return len(c.text)
	}
	return utf8.RuneCountInString(c.text)
}

// offset gives the bytes of the first n characters, or of as many as there are.
func (c characters) offset(n int) int {
	if c.binary {
		return min(max(n, 0), len(c.text))
	}
	for at := range c.text {
		if n--; n < 0 {
			return at
		}
	}
	return len(c.text)
}

func (c characters) cut(from, to int) string { return c.text[c.offset(from):c.offset(max(from, to))] }

func byteLength(unit int) func(*formulaArgs) any {
	return func(a *formulaArgs) any { return unit * len(a.bytes(0)) }
}

func charLength(a *formulaArgs) any { return a.characters(0).length() }

func firstByte(a *formulaArgs) any { return (a.bytes(0) + "\x00")[0] }

func firstCharacter(a *formulaArgs) any {
	a.values[0] = a.characters(0).cut(0, 1)
	code := 0
	for _, b := range []byte(a.bytes(0)) {
		code = code<<8 | int(b)
	}
	return code
}

func reverseText(a *formulaArgs) any {
	if coerce.IsBinary(a.call.typ) {
		data := []byte(a.text(0))
		slices.Reverse(data)
		return data
	}
	runes := []rune(a.text(0))
	slices.Reverse(runes)
	return string(runes)
}

func leftPart(a *formulaArgs) any { return a.characters(0).cut(0, a.count(1)) }

func rightPart(a *formulaArgs) any {
	c := a.characters(0)
	return c.text[c.offset(c.length()-a.count(1)):]
}

func middlePart(a *formulaArgs) any {
	c, from := a.characters(0), a.count(1)-1
	if from < 0 {
		from += c.length() + 1
	}
	if from < 0 {
		return ""
	}
	return c.cut(from, from+a.countOr(2, math.MaxInt32))
}

func delimitedPart(a *formulaArgs) any {
	text, delimiter, n := a.text(0), a.text(1), a.count(2)
	if delimiter == "" || n == 0 {
		return ""
	}
	delimiters := strings.Count(text, delimiter)
	if max(n, -n) > delimiters {
		return text
	}
	passed, end := n, 0
	if n < 0 {
		passed = delimiters + n + 1
	}
	for range passed {
		end += strings.Index(text[end:], delimiter) + len(delimiter)
	}
	if n < 0 {
		return text[end:]
	}
	return text[:end-len(delimiter)]
}

func withoutSpaces(trim func(text, cutset string) string) func(*formulaArgs) any {
	return func(a *formulaArgs) any { return trim(a.text(0), " ") }
}

func trimming(side, keyword string) Formula {
	return Formula{
		Names: TrimFunction + side, Fewest: 2, Most: 2, Result: likeFirstText,
		format: func(args []string) string { return "trim(" + keyword + " " + args[1] + " from " + args[0] + ")" },
		compute: func(a *formulaArgs) any {
			text, unwanted := a.text(0), a.text(1)
			for side != sqlparser.Trailing && unwanted != "" && strings.HasPrefix(text, unwanted) {
				text = text[len(unwanted):]
			}
			for side != sqlparser.Leading && unwanted != "" && strings.HasSuffix(text, unwanted) {
				text = text[:len(text)-len(unwanted)]
			}
			return text
		},
	}
}

// texts leaves out NULL.
func (a *formulaArgs) texts(from int) (texts []string) {
	for i := from; i < len(a.values); i++ {
		if a.values[i] != nil {
			texts = append(texts, a.text(i))
		}
	}
	return texts
}

func concatenate(a *formulaArgs) any { return strings.Join(a.texts(0), "") }

func joinTexts(a *formulaArgs) any {
	if a.values[0] == nil {
		return nil
	}
	return strings.Join(a.texts(1), a.text(0))
}

func (a *formulaArgs) repeat(text string, times int) string {
	if a.fail(limits.CheckSize(a.ctx, a.call.Name, int64(len(text))*int64(times))); a.err != nil {
		return ""
	}
	return strings.Repeat(text, max(times, 0))
}

func repeatText(a *formulaArgs) any { return a.repeat(a.text(0), a.count(1)) }

func repeatSpace(a *formulaArgs) any { return a.repeat(" ", a.count(0)) }

func padding(before bool) func(*formulaArgs) any {
	return func(a *formulaArgs) any {
		c, length, filler := a.characters(0), a.count(1), a.characters(2)
		missing := length - c.length()
		switch {
		case length < 0:
			return nil
		case missing <= 0:
			return c.cut(0, length)
		case filler.text == "":
			return c.text
		}
		pad := a.repeat(filler.text, missing/filler.length()) + filler.cut(0, missing%filler.length())
		if before {
			return pad + c.text
		}
		return c.text + pad
	}
}

func replaceText(a *formulaArgs) any {
	if a.text(1) == "" {
		return a.text(0)
	}
	return strings.ReplaceAll(a.text(0), a.text(1), a.text(2))
}

func insertText(a *formulaArgs) any {
	c, from, length := a.characters(0), a.count(1)-1, a.count(2)
	if from < 0 || from >= c.length() {
		return c.text
	}
	if length < 0 {
		length = len(c.text)
	}
	return c.cut(0, from) + a.text(3) + c.text[c.offset(from+length):]
}

var quoteEscapes = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func quoteText(a *formulaArgs) any {
	if a.values[0] == nil {
		return "NULL"
	}
	return "'" + quoteEscapes.Replace(a.text(0)) + "'"
}

func pickText(a *formulaArgs) any {
	if a.values[0] == nil {
		return nil
	}
	if i := a.count(0); 0 < i && i < len(a.values) && a.values[i] != nil {
		return a.text(i)
	}
	return nil
}

func pickTexts(a *formulaArgs) any {
	if a.values[0] == nil {
		return nil
	}
	for i, bits := 1, a.bits(0); i < len(a.values); i, bits = i+1, bits>>1 {
		if bits&1 == 0 {
			a.values[i] = nil
		}
	}
	return strings.Join(a.texts(1), ",")
}

// weightsOf gives a number for each character, such that those which are equal under the collation have the same.
func weightsOf(text string, collation sql.CollationID) []int32 {
	weights := make([]int32, 0, len(text))
	if collation == sql.Collation_binary {
		for _, b := range []byte(text) {
			weights = append(weights, int32(b))
		}
		return weights
	}
	weight := collation.Sorter()
	for _, r := range text {
		weights = append(weights, weight(r))
	}
	return weights
}

func locating(sought, within int) func(*formulaArgs) any {
	return func(a *formulaArgs) any {
		collation, _ := SharedCollation(a.ctx, a.call.args[within:within+1])
		if collation != sql.Collation_binary && !utf8.ValidString(a.text(sought)) {
			return a.fail(hook.Unsupported("%s cannot seek bytes that are not UTF-8 in a text", a.call.Name))
		}
		text, needle, first := a.text(within), a.text(sought), a.countOr(2, 1)
		if first < 1 || first-1 > len(text) {
			return 0
		}
		if collation == sql.Collation_binary {
			if at := strings.Index(text[first-1:], needle); at >= 0 {
				return first + at
			}
			return 0
		}
		place := 1
		for ; place < first && text != ""; place++ {
			_, size := utf8.DecodeRuneInString(text)
			text = text[size:]
		}
		if needle == "" && place == first {
			return place
		}
		for found := range textorder.Of(collation).Seeking(needle).In(text) {
			if found {
				return place
			}
			if place++; place%1024 == 0 && turns.Step(a.ctx) != nil {
				return a.fail(a.ctx.Err())
			}
		}
		return 0
	}
}

func (a *formulaArgs) compare(x, y string) int {
	collation, _ := SharedCollation(a.ctx, a.call.args)
	if textorder.Differs(collation) {
		return textorder.Of(collation).Compare(x, y)
	}
	return slices.Compare(weightsOf(x, collation), weightsOf(y, collation))
}

func compareTexts(a *formulaArgs) any { return a.compare(a.text(0), a.text(1)) }

// findField compares as texts only if no argument is a number.
func findField(a *formulaArgs) any {
	isNumber := func(typ sql.Type) bool { return types.IsNumber(typ) || types.IsYear(typ) || types.IsBit(typ) }
	equal := func(i int) bool { return a.compare(a.text(0), a.text(i)) == 0 }
	if slices.ContainsFunc(a.call.argTypes, isNumber) {
		equal = func(i int) bool { return a.float(0) == a.float(i) }
	}
	if !slices.ContainsFunc(a.call.argTypes, func(typ sql.Type) bool { return !isNumber(typ) || types.IsFloat(typ) }) {
		equal = func(i int) bool { return a.decimal(0).Cmp(a.decimal(i)) == 0 }
	}
	for i := 1; i < len(a.values) && a.values[0] != nil; i++ {
		if a.values[i] != nil && equal(i) {
			return i
		}
	}
	return 0
}

// findInSet gives the place of a member in the definition of a SET, if it seeks a constant in one.
func findInSet(a *formulaArgs) any {
	sought, list := a.text(0), a.text(1)
	collation, _ := SharedCollation(a.ctx, a.call.args)
	// As in MySQL, a list of fewer bytes has no match, although 'e' may equal 'é'.
	if list == "" || len(list) < len(sought) && strings.HasPrefix(collation.Name(), "utf8") {
		return 0
	}
	var end string
	if textorder.Of(collation).Pads() {
		end = "," // since trailing spaces count here under any collation
	}
	isSought := func(item string) bool { return a.compare(item+end, sought+end) == 0 }
	at := slices.IndexFunc(strings.Split(list, ","), isSought)
	if set, ok := a.call.argTypes[1].(sql.SetType); ok && at >= 0 && scalar.IsConstant(a.ctx, a.call.args[0]) {
		at = slices.IndexFunc(set.Values(), isSought)
	}
	return at + 1
}

func toHex(a *formulaArgs) any {
	if typ := a.call.argTypes[0]; types.IsNumber(typ) || types.IsYear(typ) || types.IsBit(typ) {
		return digitsInBase(a.hexBits(), 16)
	}
	return strings.ToUpper(hex.EncodeToString([]byte(a.bytes(0))))
}

// hexBits gives all ones for what is out of range.
func (a *formulaArgs) hexBits() uint64 {
	if coerce.ClassOf(a.call.argTypes[0]) < coerce.Exact {
		return a.bits(0)
	}
	if types.IsDecimal(a.call.argTypes[0]) {
		a.values[0] = coerce.Round(a.decimal(0), 0, apd.RoundHalfUp)
	}
	switch f := math.RoundToEven(a.float(0)); {
	case f <= math.MinInt64 || f >= math.MaxUint64:
		return math.MaxUint64
	case f < 0:
		return -uint64(-f)
	default:
		return uint64(f)
	}
}

func fromHex(a *formulaArgs) any {
	digits, err := coerce.Text(a.ctx, a.values[0], a.call.argTypes[0])
	a.fail(err)
	data, err := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
	if err != nil {
		return nil
	}
	return data
}

func toBase64(a *formulaArgs) any {
	const bytesPerLine = 57
	var lines []string
	for line := range slices.Chunk([]byte(a.bytes(0)), bytesPerLine) {
		lines = append(lines, base64.StdEncoding.EncodeToString(line))
	}
	return strings.Join(lines, "\n")
}

func checksum(a *formulaArgs) any { return crc32.ChecksumIEEE([]byte(a.bytes(0))) }

func digestBy(newHash func() hash.Hash) func(*formulaArgs) any {
	return func(a *formulaArgs) any {
		h := newHash()
		h.Write([]byte(a.bytes(0)))
		return hex.EncodeToString(h.Sum(nil))
	}
}

var sha2BySize = map[int]func() hash.Hash{
	0: sha256.New, 224: sha256.New224, 256: sha256.New, 384: sha512.New384, 512: sha512.New,
}

func digestOfSize(a *formulaArgs) any {
	if newHash, ok := sha2BySize[a.count(1)]; ok {
		return digestBy(newHash)(a)
	}
	return nil
}

func IsASCII(text string) bool { return len(text) == utf8.RuneCountInString(text) }
