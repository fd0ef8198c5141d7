package segment

import (
	"bufio"
	"errors"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Segment is the part of a file that holds the log from After to Last. Bytes beyond Size are not its own.
type Segment struct {
	File        *files.File
	Size        int64
	After, Last reflog.Position
	// Resync means that it holds one jump from After to Last, and no entries.
	Resync bool `json:",omitempty"`
	// Dated means that the jump's time is known to be no earlier than that of the entry at Last.
	Dated bool `json:",omitempty"`
	// Signs must not be nil. It is shared by all Segments of a file.
	Signs *Signs `json:"-"`
}

// Signs are the offsets in a file at which a read can start. Reads add them as they go, so that later reads skip ahead.
type Signs struct {
	mu    sync.Mutex
	posts []sign
	large largeEntries
}

// sign says that every item after position lies at or beyond offset.
type sign struct {
	position reflog.Position
	offset   int64
}

const signSpacing = 32 << 10

func (s *Signs) start(after reflog.Position) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.posts), func(i int) bool { return s.posts[i].position > after }); i > 0 {
		return s.posts[i-1].offset
	}
	return files.HeaderSize
}

func (s *Signs) add(post sign) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.posts) == 0 || s.posts[len(s.posts)-1].offset < post.offset {
		s.posts = append(s.posts, post)
	}
}

// Item is an entry with its bundle, or else a resync.
type Item struct {
	Entry  *reflog.Entry
	Bundle []byte
	Resync *reflog.Event
}

// Event returns the item as the change feed shows it.
func (i Item) Event() reflog.Event {
	if i.Resync != nil {
		return *i.Resync
	}
	return i.Entry.Event()
}

func (i Item) beginsEpoch() bool { return i.Entry != nil && i.Entry.Position == i.Entry.Epoch.Start }

// Items yields what follows after, which must not be below s.After.
func (s Segment) Items(after reflog.Position) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		frames := newScanner(s.File, s.Signs.start(after), s.Size)
		for position := after; position < s.Last; {
			start := frames.offset
			var item Item
			var err error
			if length, large := frames.largeStepAfter(position); large {
				item, err = s.Signs.large.get(start, func() (Item, error) { return s.nextItem(frames, position) })
				frames = newScanner(s.File, start+length, s.Size)
			} else {
				item, err = s.nextItem(frames, position)
			}
			if err != nil {
				yield(Item{}, unreadableError{err})
				return
			}
			if item.Entry == nil && item.Resync == nil {
				continue
			}
			// A reader may begin in the hole before an epoch's first entry.
			if follows := item.Event().After; follows > position || follows < position && !item.beginsEpoch() {
				yield(Item{}, unreadableError{s.File.Damaged("the frame at %d does not follow position %d", start, position)})
				return
			}
			position = item.Event().Position
			if !yield(item, nil) {
				return
			}
		}
	}
}

// HasPrunedEntries reports whether the file may have an entry that is not after s.After.
func (s Segment) HasPrunedEntries() bool {
	for frames := newScanner(s.File, files.HeaderSize, s.Size); !s.Resync && frames.offset < s.Size; {
		f, err := frames.next()
		if err != nil {
			return true
		} else if f.position() > s.After {
			break
		} else if f[kindAt] != stepFrame {
			continue
		}
		if step, err := f.step(); err != nil || step.Entry != nil {
			return true
		}
	}
	return false
}

// CopyItems writes the entries and bundles of a segment that is no resync, and nothing that only a replay needs.
func (s Segment) CopyItems(w *Writer) error {
	for item, err := range s.Items(s.After) {
		if err != nil {
			return err
		}
		w.AppendStep(item.Entry.Position, Step{Entry: item.Entry, Bundle: item.Bundle})
	}
	return nil
}

// nextItem reads one frame, and returns the zero Item if that does not go beyond a position.
func (s Segment) nextItem(frames *scanner, after reflog.Position) (Item, error) {
	start := frames.offset
	f, err := frames.next()
	if err != nil {
		return Item{}, err
	}
	if f[kindAt] != flushFrame && frames.offset/signSpacing > start/signSpacing {
		s.Signs.add(sign{f.position(), frames.offset})
	}
	if f.position() <= after {
		return Item{}, nil
	}
	item, err := slices.Clone(f).item()
	if err != nil || item.Event().Position != f.position() {
		return Item{}, s.File.Damaged("the frame at %d does not hold position %d", start, f.position())
	}
	return item, nil
}

func (f frame) item() (Item, error) {
	if f[kindAt] == resyncFrame {
		event, err := f.resync()
		return Item{Resync: event}, err
	}
	step, err := f.step()
	if err == nil && step.Entry == nil {
		err = errors.New("no entry")
	}
	return Item{Entry: step.Entry, Bundle: step.Bundle}, err
}

// Replay returns the whole steps that the file has beyond Size. A bad frame in the last flush is what a crash leaves,
// and ends the replay. A bad frame before a later flush is damage, and an error.
func (s Segment) Replay() ([]Step, error) {
	end, err := s.File.Size()
	if err != nil {
		return nil, err
	}
	if end < s.Size {
		return nil, s.File.Damaged("it has %d bytes of %d", end, s.Size)
	}
	var steps []Step
	for frames := newScanner(s.File, s.Size, end); frames.offset < end; {
		f, err := frames.next()
		if errors.Is(err, files.ErrCorrupt) {
			return steps, s.checkTorn(frames.offset, end, err)
		} else if err != nil {
			return nil, err
		}
		if f[kindAt] == stepFrame {
			step, err := slices.Clone(f).step()
			if err != nil {
				return nil, s.File.Damaged("the frame before %d: %v", frames.offset, err)
			}
			steps = append(steps, step)
		}
	}
	return steps, nil
}

// checkTorn returns damage if a flush began after the bad frame at start.
func (s Segment) checkTorn(start, end int64, damage error) error {
	rest := make([]byte, end-start)
	if err := s.File.Fill(rest, start); err != nil {
		return err
	}
	for i := 1; i+bodyAt <= len(rest); i++ {
		f := frame(rest[i : i+bodyAt])
		if f[kindAt] == flushFrame && f.length() == bodyAt && f.isWholeAt(start+int64(i)) {
			return damage
		}
	}
	return nil
}

type scanner struct {
	file        *files.File
	in          *bufio.Reader
	offset, end int64
	buf         frame
}

func newScanner(file *files.File, offset, end int64) *scanner {
	in := bufio.NewReaderSize(io.NewSectionReader(file, offset, end-offset), int(min(end-offset, 2*signSpacing)))
	return &scanner{file: file, in: in, offset: offset, end: end}
}

// largeStepAfter reports whether the next frame is a large step beyond position. It trusts a header that is not
// verified yet.
func (s *scanner) largeStepAfter(position reflog.Position) (length int64, large bool) {
	header, err := s.in.Peek(bodyAt)
	if err != nil {
		return 0, false
	}
	f := frame(header)
	return f.length(), f[kindAt] == stepFrame && f.position() > position && f.length() >= largeFrame &&
		f.length() <= s.end-s.offset
}

// next returns a verified frame, which is valid until the next call. After a failure, offset is that of the bad frame.
func (s *scanner) next() (frame, error) {
	header, err := s.in.Peek(bodyAt)
	if err == nil {
		length := frame(header).length()
		if length > s.end-s.offset {
			return nil, s.file.Damaged("the frame at %d is too long", s.offset)
		}
		s.buf = slices.Grow(s.buf[:0], int(length))[:length]
		_, err = io.ReadFull(s.in, s.buf)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, bufio.ErrBufferFull):
		return nil, s.file.Damaged("it ends within the frame at %d", s.offset)
	case err != nil:
		return nil, err
	case !s.buf.isWholeAt(s.offset):
		return nil, s.file.Damaged("the frame at %d fails its checksum", s.offset)
	}
	s.offset += int64(len(s.buf))
	return s.buf, nil
}
