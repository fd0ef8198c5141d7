package checker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

// Recorder writes a record: gzipped lines of JSON, a Header and then Events. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu      sync.Mutex
	file    *os.File
	zipped  *gzip.Writer
	encoder *json.Encoder
	closed  bool
	err     error
}

// NewRecorder starts a record in a new file.
func NewRecorder(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("start the record: %w", err)
	}
	r := &Recorder{began: time.Now(), file: file, zipped: gzip.NewWriter(file)}
	r.encoder = json.NewEncoder(r.zipped)
	header.Version, header.Began = Version, r.began
	r.err = r.encoder.Encode(header)
	return r, nil
}

// Now reads the record's clock.
func (r *Recorder) Now() Time { return time.Since(r.began) }

// Add appends an event that has just returned, and sets its Return. Close reports a failure to write.
func (r *Recorder) Add(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil && !r.closed {
		e.Return = r.Now()
		r.err = r.encoder.Encode(e)
	}
}

// Close completes the file. Later events are dropped.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.closed, r.err = true, errors.Join(r.err, r.zipped.Close(), r.file.Close())
	}
	return r.err
}

// Strike is one line of a file of faults: a node that was struck, and when, by the wall clock.
type Strike struct {
	Node  string    `json:"node"`
	Cause string    `json:"cause"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// ReadStrikes reads a file that has one Strike on each line.
func ReadStrikes(path string) ([]Strike, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	strikes := []Strike{}
	lines := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	for lines.DisallowUnknownFields(); lines.More(); {
		var s Strike
		if err := lines.Decode(&s); err != nil {
			return nil, fmt.Errorf("%s, fault %d: %w", path, len(strikes)+1, err)
		}
		if s.Node == "" || s.From.IsZero() || s.Until.Before(s.From) {
			return nil, fmt.Errorf("%s, fault %d: it needs a node, a from and a later until", path, len(strikes)+1)
		}
		strikes = append(strikes, s)
	}
	return strikes, nil
}

// JudgeFile judges the record at path. It reads the file twice, and keeps few of its reads in memory.
// Unless strikes is nil, it must have every fault of the run, and refusals are judged by it.
func JudgeFile(path string, strikes []Strike) (*Report, error) {
	var header Header
	if err := scan(path, &header, func(Event) bool { return false }); err != nil {
		return nil, err
	}
	header.HasOutages = header.HasOutages || strikes != nil
	var failure error
	var events iter.Seq[Event] = func(yield func(Event) bool) {
		for _, s := range strikes {
			from, until := s.From.Sub(header.Began), s.Until.Sub(header.Began)
			outage := Event{Node: s.Node, Call: from, Return: until, Outage: &Outage{Cause: s.Cause}}
			if !yield(outage) || !yield(Event{Node: s.Node, Fault: &Fault{Kind: s.Cause}}) {
				return
			}
		}
		failure = errors.Join(failure, scan(path, new(Header), yield))
	}
	report := Judge(header, events)
	if failure != nil {
		return nil, failure
	}
	return report, nil
}

func scan(path string, header *Header, yield func(Event) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s is not a record: %w", path, err)
	}
	decoder := json.NewDecoder(zipped)
	if err := decoder.Decode(header); err != nil {
		return fmt.Errorf("%s is not a record: %w", path, err)
	}
	if header.Version != Version {
		return fmt.Errorf("%s has format version %d, and this build reads %d", path, header.Version, Version)
	}
	for line := 2; ; line++ {
		var e Event
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s, line %d: %w", path, line, err)
		}
		if w := e.Write; w != nil && (w.Cell < 0 || w.Cell >= Cells) {
			return fmt.Errorf("%s, line %d: there is no row %d", path, line, w.Cell)
		}
		if r := e.Read; r != nil && (r.First < 0 || r.Count < 0 || r.Count > Cells-r.First) {
			return fmt.Errorf("%s, line %d: there are no %d rows from %d on", path, line, r.Count, r.First)
		}
		if !yield(e) {
			return nil
		}
	}
}
