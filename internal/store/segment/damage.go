package segment

import (
	"errors"

	"github.com/relaychain/relaychain/internal/store/files"
)

// unreadableError is the damage that Items has met.
type unreadableError struct{ error }

func (e unreadableError) Unwrap() error { return e.error }

// IsDamage reports whether an error is damage of the log, which costs only history, and not that of another kind of file.
func IsDamage(err error) bool {
	_, found := errors.AsType[unreadableError](err)
	return found && errors.Is(err, files.ErrCorrupt)
}

// SoundEnd returns the longest end of the segment that can be read, which may be empty. isWhole says that it is s itself.
// Only the result knows where that end begins in the file, so another process needs a copy of it.
func (s Segment) SoundEnd() (end Segment, isWhole bool, _ error) {
	if err := s.check(); !IsDamage(err) {
		return s, true, err
	}
	end = Segment{File: s.File, Size: s.Size, After: s.Last, Last: s.Last, Signs: &Signs{}}
	if s.Resync {
		return end, false, nil
	}
	content := make([]byte, s.Size)
	size, err := s.File.Size()
	if err == nil {
		err = s.File.FillAround(content[:min(size, s.Size)], 0)
	}
	if err != nil {
		return end, false, err
	}
	for offset := int64(files.HeaderSize); offset+bodyAt <= s.Size; {
		f := frame(content[offset:])
		if f[kindAt] > flushFrame || f.length() > s.Size-offset || f.position() > s.Last || !f[:f.length()].isWholeAt(offset) {
			end.After = s.Last
			offset++
			continue
		}
		if f = f[:f.length()]; end.After == s.Last && f[kindAt] == stepFrame && f.position() > s.After {
			if item, err := f.item(); err == nil {
				end.After = item.Entry.After()
				end.Signs = &Signs{posts: []sign{{end.After, offset}}}
			}
		}
		offset += f.length()
	}
	if end.check() != nil {
		end.After = s.Last
	}
	return end, false, nil
}

func (s Segment) check() error {
	for _, err := range s.Items(s.After) {
		if err != nil {
			return err
		}
	}
	return nil
}
