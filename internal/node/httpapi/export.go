package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/relaychain/relaychain/internal/store"
)

// An export is a seed that the client takes away. The answer begins as that of any operation, with an Export as its
// result. The content of each file that the client lacks follows, in the order of the list.

const (
	// maxExportRequest has room for the hashes of a million files.
	maxExportRequest = 64 << 20
	// exportPatience is how long a client may take for exportStep bytes. It stops reading while it passes them on.
	exportPatience = 10 * time.Minute
	exportStep     = 1 << 20
)

// ExportRequest is the body of /v1/export.
type ExportRequest struct {
	Moment
	// Have lists the files that need not be sent, by their SHA256.
	Have []string `json:"have,omitempty"`
}

// Export lists the files of a seed.
type Export struct {
	Seeded
	Cluster string `json:"cluster"`
	Files   []File `json:"files"`
}

// File is one of a data directory.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// SHA256 is in hexadecimal.
	SHA256 string `json:"sha256"`
}

// lacking lists the files whose content is sent.
func (e Export) lacking(have []string) (files []File) {
	known := map[string]bool{}
	for _, hash := range have {
		known[hash] = true
	}
	for _, f := range e.Files {
		if !known[f.SHA256] {
			known[f.SHA256], files = true, append(files, f)
		}
	}
	return files
}

// Exporter serves /v1/export.
type Exporter struct {
	Cluster string
	// NewDir makes a directory that holds a seed while it is sent.
	NewDir func() (string, error)
	Seed   func(ctx context.Context, dir string, at Moment, progress func(Progress)) (Seeded, error)
}

func (x Exporter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, err := readRequestUpTo[ExportRequest](w, r, maxExportRequest)
	if err != nil {
		refuse(w, err)
		return
	}
	dir, err := x.NewDir()
	if err != nil {
		refuse(w, err)
		return
	}
	defer func() { _ = os.RemoveAll(dir) }()
	export := runOperation(w, r, func(progress func(Progress)) (export Export, err error) {
		if export.Seeded, err = x.Seed(r.Context(), dir, request.Moment, progress); err == nil {
			export.Files, err = listFiles(r.Context(), dir, progress)
		}
		export.Dir, export.Cluster = "", x.Cluster
		return export, err
	})
	if export == nil {
		return
	}
	extend := func() error { return http.NewResponseController(w).SetWriteDeadline(time.Now().Add(exportPatience)) }
	for _, f := range export.lacking(request.Have) {
		if _, err := copyFile(w, filepath.Join(dir, f.Name), extend); err != nil {
			loggerOf(r).Warn("an export broke off", "error", err)
			return
		}
	}
}

func listFiles(ctx context.Context, dir string, progress func(Progress)) (files []File, _ error) {
	entries, err := os.ReadDir(dir)
	for i, entry := range entries {
		progress(Progress{Done: uint64(i), Total: uint64(len(entries))})
		if !store.Owns(entry.Name()) {
			continue
		}
		hash := sha256.New()
		size, err := copyFile(hash, filepath.Join(dir, entry.Name()), ctx.Err)
		if err != nil {
			return nil, err
		}
		files = append(files, File{Name: entry.Name(), Size: size, SHA256: hex.EncodeToString(hash.Sum(nil))})
	}
	return files, err
}

// copyFile calls beforeStep for each exportStep bytes.
func copyFile(w io.Writer, path string, beforeStep func() error) (size int64, _ error) {
	file, err := os.Open(path) //nolint:gosec // the node has just made it
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	for n := int64(exportStep); n == exportStep; size += n {
		if err := beforeStep(); err != nil {
			return size, err
		}
		if n, err = io.Copy(w, io.LimitReader(file, exportStep)); err != nil {
			return size, err
		}
	}
	return size, nil
}

// Export has the node make a seed, and gives take each file that the request does not have. take must read all of
// content, which is shorter than the file if the answer breaks off.
func (c *Client) Export(
	ctx context.Context, request ExportRequest, progress func(Progress), take func(f File, content io.Reader) error,
) (Export, error) {
	body, err := post(ctx, c, "/v1/export", request)
	if err != nil {
		return Export{}, err
	}
	defer body.Close()
	lines := json.NewDecoder(body)
	export, err := awaitResult[Export](lines, progress)
	if err != nil {
		return export, err
	}
	contents := io.MultiReader(lines.Buffered(), body)
	if _, err := io.CopyN(io.Discard, contents, int64(len("\n"))); err != nil {
		return export, err
	}
	lacking := export.lacking(request.Have)
	for i, f := range lacking {
		progress(Progress{Done: uint64(i), Total: uint64(len(lacking))})
		if err := take(f, io.LimitReader(contents, f.Size)); err != nil {
			return export, err
		}
	}
	return export, nil
}
