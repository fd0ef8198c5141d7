package remote

import (
	"encoding/binary"
	"fmt"
	"io"

	bolt "go.etcd.io/bbolt"
)

// bbolt's pages have no checksums, and its search recurses without a bound. So a damaged pointer that leads back up the
// tree overflows the stack, which nothing can catch. A branch page is
//
//	id(8) flags(2) count(2) overflow(4) and then, for each child:  position(4) key-size(4) page(8)
const (
	pageHeaderSize, childSize = 16, 16
	branchFlag                = 1
)

// checkAcyclic fails if the branch pages of the file of tx lead in a circle.
func checkAcyclic(tx *bolt.Tx, file io.ReaderAt) error {
	pages := branchPages{file: file, size: tx.DB().Info().PageSize, isDone: map[uint64]bool{}}
	for id := 0; ; id++ {
		info, err := tx.Page(id)
		if info == nil {
			return err
		}
		if info.Type == "branch" {
			if err := pages.descend(uint64(id)); err != nil {
				return err
			}
		}
		if info.Type != "free" {
			id += info.OverflowCount
		}
	}
}

type branchPages struct {
	file io.ReaderAt
	size int
	// isDone has the pages that were met. It is false for those on the way down to the present one.
	isDone map[uint64]bool
}

func (b branchPages) descend(id uint64) error {
	if done, met := b.isDone[id]; done {
		return nil
	} else if met {
		return fmt.Errorf("%w: page %d leads to itself", errRootStoreDamaged, id)
	}
	b.isDone[id] = false
	children, err := b.childrenOf(id)
	if err != nil {
		return fmt.Errorf("%w: page %d: %s", errRootStoreDamaged, id, err.Error())
	}
	for _, child := range children {
		if err := b.descend(child); err != nil {
			return err
		}
	}
	b.isDone[id] = true
	return nil
}

func (b branchPages) childrenOf(id uint64) (children []uint64, _ error) {
	start, header := int64(id)*int64(b.size), make([]byte, pageHeaderSize)
	if _, err := b.file.ReadAt(header, start); err != nil || binary.NativeEndian.Uint16(header[8:])&branchFlag == 0 {
		return nil, err
	}
	list := make([]byte, childSize*int(binary.NativeEndian.Uint16(header[10:])))
	_, err := b.file.ReadAt(list, start+pageHeaderSize)
	for ; len(list) > 0; list = list[childSize:] {
		children = append(children, binary.NativeEndian.Uint64(list[8:]))
	}
	return children, err
}
