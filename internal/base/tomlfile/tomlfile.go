// Package tomlfile reads and writes the TOML files that people edit, with errors that name the file, line and key.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/runenames"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
)

// MaxSize bounds a file. A topology of 1,000 nodes takes about 100 kB.
const MaxSize = 16 << 20

// Format is the version of a file's layout. A file without one is taken as the current.
type Format int

// Current is the only format that this build reads.
const Current Format = 1

// Check refuses a format that this build does not know.
func (f Format) Check() error {
	if f != 0 && f != Current {
		return fmt.Errorf("format: this build reads format %d, not %d; upgrade relaychain", Current, f)
	}
	return nil
}

// Read decodes the file at path over what into holds already. A key that T lacks is an error.
func Read[T any](path string, into *T) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(file, MaxSize+1), unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return err
	}
	if len(text) > MaxSize {
		return fmt.Errorf("%s: the file is over the limit of %d bytes", path, MaxSize)
	}
	err = Decode(text, into)
	if at, ok := errors.AsType[*Error](err); ok {
		return fmt.Errorf("%s:%d: %w", path, at.Line, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Error is a fault at one place in a document.
type Error struct {
	Line int
	// Key is empty if the fault is one of syntax.
	Key     string
	Message string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return e.Message
	}
	return e.Key + ": " + e.Message
}

// Decode is Read for text in memory.
func Decode[T any](text []byte, into *T) error {
	err := decode(text, into)
	if err == nil {
		return nil
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		key := strings.Join(unknown.Errors[0].Key(), ".")
		return &Error{line, key, "unknown key; correct or remove it (docs/reference/settings.md lists the keys)"}
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		message := withWholeCharacter(strings.TrimPrefix(bad.Error(), "toml: "), text, line, column)
		return &Error{line, strings.Join(bad.Key(), "."), withoutGoNames(message)}
	}
	// The library gives no line when a type that reads text meets a number, as in hold = 30. So search for the shortest
	// start of the file that has the same error.
	lines := bytes.SplitAfter(text, []byte("\n"))
	at := sort.Search(len(lines)-1, func(i int) bool {
		early := decode(bytes.Join(lines[:i+1], nil), new(T))
		return early != nil && early.Error() == err.Error()
	})
	key, _, _ := bytes.Cut(lines[at], []byte("="))
	return &Error{at + 1, string(bytes.Trim(key, " \t\"")), err.Error()}
}

// withWholeCharacter mends the library's name for a character beyond ASCII, which is that of its first byte.
func withWholeCharacter(message string, text []byte, line, column int) string {
	rest := bytes.SplitAfter(text, []byte("\n"))[line-1]
	if rest = rest[min(column-1, len(rest)):]; len(rest) == 0 {
		return message
	}
	whole, _ := utf8.DecodeRune(rest)
	return strings.Replace(message, fmt.Sprintf("%#U", rest[0]), fmt.Sprintf("%U (%s)", whole, runenames.Name(whole)), 1)
}

var wrongKind = regexp.MustCompile(`^cannot decode TOML (.+) into struct field \S+ of type (\S+)$`)

// withoutGoNames rewords the library's message about a value of the wrong kind, which names a field of a Go struct.
func withoutGoNames(message string) string {
	wanted := map[string]string{
		"int": "a whole number", "tomlfile.Format": "a whole number", "bool": "true or false",
		"string": "text in quotes", "[]string": `a list such as ["a", "b"]`,
	}
	if match := wrongKind.FindStringSubmatch(message); match != nil && wanted[match[2]] != "" {
		return fmt.Sprintf("this takes %s, not a TOML %s", wanted[match[2]], match[1])
	}
	return message
}

func decode[T any](text []byte, into *T) error {
	return toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(into)
}

// Write replaces the file at path.
func Write[T any](path string, value T, perm fs.FileMode) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return atomicfile.Write(path, text, perm)
}
