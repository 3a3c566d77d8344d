package runner

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const eraseLine = "\r\x1b[K"

// progressWriter rewrites one line on a terminal. Elsewhere it appends lines, less often.
type progressWriter struct {
	output     io.Writer
	isTerminal bool
}

func newProgressWriter(output io.Writer) progressWriter {
	writer := progressWriter{output: output}
	if file, isFile := output.(*os.File); isFile {
		info, err := file.Stat()
		writer.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return writer
}

func (writer progressWriter) printLine(format string, arguments ...any) {
	fmt.Fprintf(writer.output, format+"\n", arguments...)
}

// startUpdates prints the result of describe periodically until stop is called.
func (writer progressWriter) startUpdates(describe func() string) (stop func()) {
	interval, prefix, suffix := 10*time.Second, "", "\n"
	if writer.isTerminal {
		interval, prefix, suffix = time.Second, eraseLine, ""
	}
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				fmt.Fprint(writer.output, prefix, describe(), suffix)
			case <-stopped:
				fmt.Fprint(writer.output, prefix)
				return
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}
