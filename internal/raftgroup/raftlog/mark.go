package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const (
	markMagic = "RTRM"
	markBytes = 36
)

// mark is the last record that a replica may have acknowledged. Every change of term, vote or entries is a record
// with a higher sequence number, so one comparison covers all three.
type mark struct {
	replicaID uint64
	sequence  uint64
}

// encode includes the inode number of the mark's file. A mark that was restored from a copy, together with an equally
// old log, has another inode number and so proves nothing.
func (m mark) encode(inode uint64) []byte {
	data := append(make([]byte, 0, markBytes), markMagic...)
	data = binary.LittleEndian.AppendUint32(data, formatVersion)
	data = binary.LittleEndian.AppendUint64(data, m.replicaID)
	data = binary.LittleEndian.AppendUint64(data, m.sequence)
	return checksum.Append(binary.LittleEndian.AppendUint64(data, inode), 0)
}

func getInode(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}

// readMark returns the mark at path. One that is missing, unreadable or copied is not valid.
func readMark(path string) (m mark, valid bool) {
	data, err := os.ReadFile(path)
	if err != nil || len(data) != markBytes {
		return mark{}, false
	}
	inode, err := getInode(path)
	m = mark{binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:])}
	return m, err == nil && bytes.Equal(data, m.encode(inode))
}

type markFile struct {
	file  *os.File
	inode uint64
}

func openMarkFile(path string) (*markFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	inode, err := getInode(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &markFile{file, inode}, nil
}

func (f *markFile) write(m mark) error {
	_, err := f.file.WriteAt(m.encode(f.inode), 0)
	return err
}
