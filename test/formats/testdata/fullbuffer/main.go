// Command fullbuffer is built with the packages of a31326f. It wraps the ring of a 64 MB buffer in the directory that its
// argument names, and pins every 10th trace. Each trace has one span: a 4,000-byte name that its number seeds.
package main

import (
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func main() {
	written, err := buffer.Open(buffer.Options{Directory: os.Args[1], SpillDirectory: os.Args[1], SizeBytes: 64e6, SpillBytes: 64e6})
	if err != nil {
		log.Fatal(err)
	}
	source, span := otlptest.NewSource("checkout"), append([]byte("\x2a\xa0\x1f"), make([]byte, 4000)...)
	for number := range 40_000 {
		written.SetTime(time.Now().Add(time.Minute)) // A busy machine may delay the last writes.
		_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(span[3:])
		written.AddSpan(source, otlptest.NewTraceID(number+1), span, false)
		if number%10 == 0 {
			written.Pin(&model.PinRequest{TraceID: otlptest.NewTraceID(number + 1), TriggerIndex: 1})
		}
	}
}
