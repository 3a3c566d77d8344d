package durable

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxCacheTime bounds how long a descriptor keeps the space of a deleted file.
const maxCacheTime = time.Second

// FileCache keeps files open between synced writes, which saves most system calls of a small one. A descriptor has one user
// at a time: the kernel reports a writeback error once per descriptor, so with a shared one a concurrent fsync could consume
// the error of another write. The zero value is ready for use. It is safe for concurrent use.
type FileCache[Key comparable] struct {
	mutex sync.Mutex
	idle  map[Key][]*os.File // Nil unless closeIdle is scheduled.
}

// Write calls write with the file of key and its size. It calls open unless it has a descriptor of a file that still exists.
// write must sync the file.
func (c *FileCache[Key]) Write(key Key, open func() (*os.File, error), write func(file *os.File, size int64) error) (err error) {
	var status unix.Stat_t
	file := c.takeIdle(key)
	if file != nil && (unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink == 0) {
		file.Close()
		file = nil
	}
	if file == nil {
		if file, err = open(); err != nil {
			return err
		}
		err = unix.Fstat(int(file.Fd()), &status)
	}
	if err == nil {
		err = write(file, status.Size)
	}
	if err != nil {
		file.Close()
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idle == nil {
		c.idle = make(map[Key][]*os.File)
		time.AfterFunc(maxCacheTime, c.closeIdle)
	}
	c.idle[key] = append(c.idle[key], file)
	return nil
}

func (c *FileCache[Key]) takeIdle(key Key) (file *os.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if files := c.idle[key]; len(files) > 0 {
		file, c.idle[key] = files[len(files)-1], files[:len(files)-1]
	}
	return file
}

// closeIdle closes the descriptors that are not in use. Their writes are synced, so it ignores errors.
func (c *FileCache[Key]) closeIdle() {
	c.mutex.Lock()
	idle := c.idle
	c.idle = nil
	c.mutex.Unlock()
	for _, files := range idle {
		for _, file := range files {
			file.Close()
		}
	}
}
