package functions

import (
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"io"
	"math"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine's functions on addresses and encodings accept other texts than MySQL's do, fail where those give NULL,
// and take only short values.
func RareFunctions() hook.Correction {
	bytes := AlwaysOf(types.LongBlob)
	return hook.Correction{Name: "rarefunctions", Functions: formulaFunctions(
		Formula{Names: "inet_aton", Fewest: 1, Most: 1, Result: AlwaysOf(types.Uint32), compute: addressNumber},
		Formula{Names: "inet_ntoa", Fewest: 1, Most: 1, Result: plainText, compute: addressText},
		Formula{Names: "inet6_aton", Fewest: 1, Most: 1, Result: bytes, compute: addressBytes},
		Formula{Names: "is_ipv4", Fewest: 1, Most: 1, Result: AlwaysOf(types.Boolean), compute: isShortAddress},
		Formula{Names: "from_base64", Fewest: 1, Most: 1, Result: bytes, compute: fromBase64},
		Formula{Names: "uncompress", Fewest: 1, Most: 1, Result: bytes, compute: uncompress},
		Formula{Names: "uncompressed_length", Fewest: 1, Most: 1, Result: AlwaysOf(types.Uint32), compute: fullLength},
		Formula{Names: "export_set", Fewest: 3, Most: 5, Result: textFrom(1), compute: exportSet},
		Formula{Names: "soundex", Fewest: 1, Most: 1, Result: textOfFirst, compute: soundex},
	)}
}

// addressNumber also takes fewer than four parts, of which the last is the lowest byte.
func addressNumber(a *formulaArgs) any {
	parts := strings.Split(a.bytes(0), ".")
	last := len(parts) - 1
	if last > 3 || parts[last] == "" {
		return nil
	}
	var address [4]byte
	for i, part := range parts {
		n, err := strconv.ParseUint("0"+part, 10, 8)
		if err != nil {
			return nil
		}
		if i == last {
			i = 3
		}
		address[i] = byte(n)
	}
	return binary.BigEndian.Uint32(address[:])
}

func addressText(a *formulaArgs) any {
	if n := a.bits(0); n <= math.MaxUint32 {
		return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(n)))).String()
	}
	return nil
}

var dottedAddress = regexp.MustCompile(`^\d{1,3}(\.\d{1,3}){3}$`)

func addressBytes(a *formulaArgs) any {
	if dottedAddress.MatchString(a.bytes(0)) { // in which MySQL allows leading zeros
		if n, ok := addressNumber(a).(uint32); ok {
			return binary.BigEndian.AppendUint32(nil, n)
		}
	} else if address, err := netip.ParseAddr(a.bytes(0)); err == nil && address.Zone() == "" {
		return address.AsSlice()
	}
	return nil
}

func isShortAddress(a *formulaArgs) any {
	address, _ := addressBytes(a).([]byte)
	return len(address) == 4
}

func fromBase64(a *formulaArgs) any {
	text, err := coerce.Text(a.ctx, a.values[0], a.call.argTypes[0])
	if err != nil {
		return nil
	}
	data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		return nil
	}
	return data
}

// A compressed value begins with its full length.
const (
	lengthSize = 4
	lengthMask = 1<<30 - 1
)

func fullLength(a *formulaArgs) any {
	if data := a.bytes(0); len(data) > lengthSize {
		return binary.LittleEndian.Uint32([]byte(data[:lengthSize])) & lengthMask
	}
	return uint32(0)
}

func uncompress(a *formulaArgs) any {
	const mostBytes = 64 << 20
	data, length := a.bytes(0), int64(fullLength(a).(uint32))
	if data == "" {
		return ""
	}
	stream, err := zlib.NewReader(strings.NewReader(data[min(lengthSize, len(data)):]))
	if err != nil {
		return nil
	} else if length > mostBytes {
		return a.fail(hook.Unsupported("UNCOMPRESS gives at most %d bytes", mostBytes))
	}
	full, err := io.ReadAll(io.LimitReader(stream, length+1))
	if err != nil || int64(len(full)) > length {
		return nil
	}
	return full
}

func exportSet(a *formulaArgs) any {
	const allBits = 64
	bits, count, separator := a.bits(0), a.countOr(4, allBits), ","
	if count < 0 || count > allBits {
		count = allBits
	}
	if len(a.values) > 3 {
		separator = a.text(3)
	}
	texts, parts := [2]string{a.text(2), a.text(1)}, make([]string, count)
	for i := range parts {
		parts[i] = texts[bits>>i&1]
	}
	return strings.Join(parts, separator)
}

// soundex is the original algorithm, in which vowels do not part equal digits, and the code has no greatest length.
func soundex(a *formulaArgs) any {
	const digits = "01230120022455012623010202" // of the letters A to Z
	var code []rune
	var last rune
	for _, r := range a.text(0) {
		digit := '0'
		if 'a' <= r && r <= 'z' {
			r = unicode.ToUpper(r)
		}
		if 'A' <= r && r <= 'Z' {
			digit = rune(digits[r-'A'])
		} else if r < 'À' || r == unicode.ReplacementChar {
			continue
		}
		if code == nil {
			code, last = append(code, r), digit
		} else if digit != '0' && digit != last {
			code, last = append(code, digit), digit
		}
	}
	for len(code) > 0 && len(code) < 4 {
		code = append(code, '0')
	}
	return string(code)
}
