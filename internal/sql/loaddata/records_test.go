package loaddata

import (
	"bytes"
	"encoding/csv"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func readAll(t *testing.T, in io.Reader, f format) (all [][]any, err error) {
	r, err := newRecords(in, f)
	require.NoError(t, err)
	for {
		var record sheet
		if err := r.next(&record); err != nil {
			return all, err
		}
		var fields []any
		for _, f := range record.fields {
			fields = append(fields, f.value(string(record.text)))
		}
		all = append(all, fields)
	}
}

// FuzzReadsWhatCSVWrites checks the reader against the standard library's writer.
func FuzzReadsWhatCSVWrites(f *testing.F) {
	f.Add("plain", "")
	f.Add("a \"quoted\",\r\nline", "\"")
	f.Add(`back\N`, "ends\r")
	f.Fuzz(func(t *testing.T, a, b string) {
		if a == "NULL" || b == "NULL" {
			t.Skip("the bare word means NULL")
		}
		var file bytes.Buffer
		require.NoError(t, csv.NewWriter(&file).WriteAll([][]string{{a, b}, {b, a}}))
		got, err := readAll(t, &file, format{fieldEnd: ",", lineEnd: "\n", quote: `"`})
		require.Equal(t, io.EOF, err)
		require.Equal(t, [][]any{{a, b}, {b, a}}, got)
	})
}

// FuzzAnyFile checks that any bytes are read or refused, the same way however they arrive.
func FuzzAnyFile(f *testing.F) {
	f.Add("x>'a''b'::\\N::\\\r\n>'open", "::", ">")
	f.Add("a,\\", ",", "")
	f.Add("'a,b',NULL,'NULL',\r\n\n'',c'd,'e'f','g\r'\n'h\r\n',\r\r\n", ",", "")
	f.Fuzz(func(t *testing.T, file, fieldEnd, lineStart string) {
		if fieldEnd == "" || len(fieldEnd)+len(lineStart) > 255 {
			t.Skip("not a format")
		}
		clauses := format{fieldEnd: fieldEnd, lineStart: lineStart, lineEnd: "\n", quote: "'", escape: `\`}
		whole, wholeErr := readAll(t, strings.NewReader(file), clauses)
		dripped, drippedErr := readAll(t, iotest.OneByteReader(strings.NewReader(file)), clauses)
		require.Equal(t, whole, dripped)
		require.EqualError(t, drippedErr, wholeErr.Error())
	})
}

func TestBrokenUploadIsNotAnEnd(t *testing.T) {
	for _, sent := range []string{"", "1,2", "1,2\n", "1,\"2", "1,\"2\"", "1,2\\"} {
		in := io.MultiReader(strings.NewReader(sent), iotest.ErrReader(io.ErrClosedPipe))
		_, err := readAll(t, in, format{fieldEnd: ",", lineEnd: "\n", quote: `"`, escape: `\`})
		require.ErrorIs(t, err, io.ErrClosedPipe, "%q", sent)
	}
}
