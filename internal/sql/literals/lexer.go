package literals

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/parameters"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// kind says what a token stands for.
type kind uint8

const (
	// unknown is whatever is not a constant.
	unknown kind = iota
	null
	truth
	byDefault
	// clock is NOW().
	clock
	integer
	// fraction is a number with a point or an exponent, and negatedFraction is one after a minus sign.
	fraction
	negatedFraction
	text
	binaryText
	hexadecimal
	// call is a function's name with its opening parenthesis.
	call
)

// token is a constant, or the beginning of one.
type token struct {
	// text is a number, the digits of bytes, a word, or what stands between quotes.
	text string
	kind kind
	// quote is 0 if text has no escapes. doubled is set if the quote stands doubled in it.
	quote   byte
	doubled bool
	// typed marks a parameter that has no text. Its kind says only where it may stand.
	typed bool
}

// Numbers within these bounds are ones that the planner never refuses.
const (
	maxNumberLength = 40
	maxExponent     = 2
)

// lexer reads constants from a statement.
type lexer struct {
	text       string
	at         int
	ansiQuotes bool
	// bindings are the values of the placeholders, of which so many have been passed.
	bindings     map[string]sqlparser.Expr
	placeholders int
}

// rest is the list of so many items that begins here.
func (l *lexer) rest(count int) List { return List{count, l.at, l.placeholders} }

// peek gives 0 at the end of the text.
func (l *lexer) peek() byte {
	if l.at < len(l.text) {
		return l.text[l.at]
	}
	return 0
}

func (l *lexer) take(class *[256]bool) string {
	rest, count := l.text[l.at:], 0
	for count < len(rest) && class[rest[count]] {
		count++
	}
	l.at += count
	return rest[:count]
}

// skip passes over spaces, and then over a sign if that comes next.
func (l *lexer) skip(sign byte) bool {
	if l.take(spaces); l.peek() != sign {
		return false
	}
	l.at++
	return true
}

// skipWord is skip for a keyword.
func (l *lexer) skipWord(keyword string) bool {
	l.take(spaces)
	word := l.take(letters)
	if !strings.EqualFold(word, keyword) {
		l.at -= len(word)
		return false
	}
	return true
}

// next reads a token. The caller must see to it that nothing follows which could continue the constant.
func (l *lexer) next() token {
	l.take(spaces)
	switch c := l.peek(); {
	case c == '\'' || c == '"':
		return l.quoted(text)
	case digits[c] || c == '-':
		return l.number()
	case c == '?':
		return l.placeholder()
	}
	switch word := l.take(letters); {
	case len(word) == len("now") && strings.EqualFold(word, "now") && strings.HasPrefix(l.text[l.at:], "()"):
		l.at += len("()")
		return token{kind: clock, text: word}
	case l.peek() == '(':
		l.at++
		return token{kind: call, text: word}
	case strings.EqualFold(word, "current_timestamp"):
		return token{kind: clock, text: word}
	case strings.EqualFold(word, "null"):
		return token{kind: null}
	case strings.EqualFold(word, "true"), strings.EqualFold(word, "false"):
		return token{kind: truth, text: word}
	case strings.EqualFold(word, "default"):
		return token{kind: byDefault}
	case strings.EqualFold(word, "_binary") && l.skip('\''):
		l.at--
		return l.quoted(binaryText)
	case strings.EqualFold(word, "x") && l.peek() == '\'':
		l.at++
		if found := l.take(hexDigits); l.peek() == '\'' && len(found)%2 == 0 {
			l.at++
			return token{kind: hexadecimal, text: found}
		}
	}
	return token{}
}

var boundKinds = map[sqlparser.ValType]kind{
	sqlparser.IntVal: integer, sqlparser.FloatVal: fraction, sqlparser.StrVal: text,
}

func (l *lexer) placeholder() token {
	l.at++
	l.placeholders++
	switch bound := l.bindings[placeholderName(l.placeholders)].(type) {
	case *sqlparser.NullVal:
		return token{kind: null}
	case *sqlparser.SQLVal:
		t := token{kind: boundKinds[bound.Type], text: string(bound.Val)}
		if t.kind == integer || t.kind == fraction {
			if alone := (lexer{text: t.text}); alone.number().kind == unknown || alone.at < len(t.text) {
				return token{}
			}
		}
		return t
	case sqlparser.InjectedExpr:
		switch typ := parameters.TypedOf(bound).Type; {
		case scalar.IsBytes(typ):
			return token{kind: hexadecimal, typed: true}
		case scalar.IsMoment(typ):
			return token{kind: clock, typed: true}
		case types.IsDecimal(typ):
			return token{kind: fraction, typed: true}
		}
	}
	return token{}
}

func placeholderName(number int) string { return "v" + strconv.Itoa(number) }

func (l *lexer) number() token {
	start, found := l.at, integer
	if plain := l.take(digits); plain != "" && len(plain) <= maxNumberLength && !letters[l.peek()] && l.peek() != '.' {
		return token{kind: integer, text: plain}
	}
	l.at = start
	if strings.HasPrefix(l.text[l.at:], "0x") {
		l.at += len("0x")
		if bytes := l.take(hexDigits); bytes != "" && len(bytes)%2 == 0 && !letters[l.peek()] {
			return token{kind: hexadecimal, text: bytes}
		}
		return token{}
	}
	if l.peek() == '-' {
		l.at++
	}
	complete := l.take(digits) != ""
	if l.peek() == '.' {
		l.at++
		found, complete = fraction, l.take(digits) != "" && complete
	}
	if l.peek()|0x20 == 'e' {
		if l.at++; l.peek() == '+' || l.peek() == '-' {
			l.at++
		}
		exponent := l.take(digits)
		found, complete = fraction, exponent != "" && len(exponent) <= maxExponent && complete
	}
	written := l.text[start:l.at]
	switch {
	case !complete || len(written) > maxNumberLength || letters[l.peek()]:
		return token{}
	case found == fraction && written[0] == '-':
		return token{kind: negatedFraction, text: written[1:]}
	}
	return token{kind: found, text: written}
}

// quoted looks only at the quotes, and leaves the escapes until the value is needed.
func (l *lexer) quoted(found kind) token {
	t, start := token{kind: found, quote: l.peek()}, l.at+1
	if t.quote == '"' && l.ansiQuotes {
		return token{}
	}
	for l.at = start; ; {
		length := strings.IndexByte(l.text[l.at:], t.quote)
		if length < 0 {
			return token{}
		}
		end := l.at + length
		backslashes := 0
		for backslashes < length && l.text[end-1-backslashes] == '\\' {
			backslashes++
		}
		l.at = end + 1
		switch {
		case backslashes%2 == 1:
		case l.peek() == t.quote:
			t.doubled = true
			l.at++
		default:
			t.text = l.text[start:end]
			return t
		}
	}
}

// unescaped keeps the backslash of \_ and \%, as MySQL does.
func (t token) unescaped() string {
	if t.quote == 0 || !t.doubled && strings.IndexByte(t.text, '\\') < 0 {
		return t.text
	}
	var plain strings.Builder
	plain.Grow(len(t.text))
	start := 0
	for i := 0; i < len(t.text); i++ {
		if c := t.text[i]; c != '\\' && c != t.quote || t.text[i+1] == '_' || t.text[i+1] == '%' {
			continue
		}
		plain.WriteString(t.text[start:i])
		i++
		start = i
		if decoded := sqltypes.SQLDecodeMap[t.text[i]]; decoded != sqltypes.DontEscape {
			plain.WriteByte(decoded)
			start++
		}
	}
	plain.WriteString(t.text[start:])
	return plain.String()
}

// The classes of bytes are tables, which spare random digits a branch that cannot be predicted.
var (
	spaces    = classOf(" \n\t\r")
	digits    = classOf("0123456789")
	hexDigits = classOf("0123456789abcdefABCDEF")
	letters   = classOf("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_")
)

func classOf(members string) *[256]bool {
	var class [256]bool
	for _, c := range []byte(members) {
		class[c] = true
	}
	return &class
}
