package buffer

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	crashDirectoryVariable = "RETRACE_TEST_CRASH_DIRECTORY"
	// crashSidecarVariable makes the writer add a trace of a second service before every sidecarStride-th trace.
	crashSidecarVariable = "RETRACE_TEST_CRASH_SIDECAR"
	sidecarStride        = 100
	// The writer pins every pinnedTraceStride-th trace and releases it pinLifetime traces later, which is after the
	// ring has evicted it. The ring holds the last bufferedTraceCount traces.
	pinnedTraceStride  = 4
	pinLifetime        = 2000
	bufferedTraceCount = 600
)

func makeCrashSpans(number uint64) [][]byte {
	id := makeTraceID(number)
	return [][]byte{makeSpan(id, 0, int(number%100), false), makeSpan(id, 1, 4000, number/100%4 == 0)}
}

func makeSidecarID(number uint64) model.TraceID { return makeTraceID(1<<40 + number) }

// mapProgress maps the number of the first trace that the writer has not finished.
func mapProgress(t *testing.T, directory string) (*mapped.File, *uint64) {
	file, err := mapped.Open(directory, "progress")
	require.NoError(t, err)
	require.NoError(t, file.Truncate(8))
	require.NoError(t, file.Map(8))
	return file, mapped.View[uint64](file.Data)
}

func runCrashWriter(t *testing.T, directory string) {
	_, progress := mapProgress(t, directory)
	fmt.Println("opening")
	f := &fixture{t: t, source: makeSource("checkout")}
	f.openBuffer(makeOptions(directory))
	for number, parentID := *progress, os.Getppid(); os.Getppid() == parentID; number++ {
		f.SetTime(time.Now().Add(time.Minute)) // A busy machine may delay the writes past mapped.ChangeTolerance.
		if id := makeSidecarID(number); number%sidecarStride == 0 && os.Getenv(crashSidecarVariable) == "true" {
			f.AddSpan(makeSource("sidecar"), id, makeSpan(id, 0, 10, false), model.InputStock)
		}
		for _, span := range makeCrashSpans(number) {
			f.AddSpan(f.source, makeTraceID(number), span, model.InputStock)
		}
		if number%pinnedTraceStride == 0 {
			f.Pin(&model.PinRequest{TraceID: makeTraceID(number)})
			f.releaseReport(f.pinForTrigger(makeTraceID(number-pinLifetime), 2), true)
		}
		if mapped.Commit(progress, number+1); number%500 == 0 {
			fmt.Println("writing")
		}
	}
}

// killWriter starts a writer, and kills it shortly after it has printed lineCount lines.
func killWriter(t *testing.T, directory string, hasSidecar bool, lineCount int, delay time.Duration) {
	command := exec.Command(os.Args[0], "-test.run=^TestRecoveryAfterSIGKILL$")
	command.Env, command.Stderr = append(os.Environ(), crashDirectoryVariable+"="+directory, fmt.Sprint(crashSidecarVariable, "=", hasSidecar)), os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lineCount > 0 && lines.Scan(); {
		lineCount--
	}
	time.Sleep(delay)
	require.NoError(t, command.Process.Kill())
	if err := command.Wait(); command.ProcessState.Exited() {
		t.Fatalf("writer exited before it was killed: %v", err)
	}
}

func TestRecoveryAfterSIGKILL(t *testing.T) {
	if directory := os.Getenv(crashDirectoryVariable); directory != "" {
		runCrashWriter(t, directory)
		return
	}
	t.Parallel()
	t.Run("one service", func(t *testing.T) { checkRecoveryAfterSIGKILL(t, false, bufferedTraceCount) })
	t.Run("two tiers", func(t *testing.T) { checkRecoveryAfterSIGKILL(t, true, bufferedTraceCount/2) })
}

func checkRecoveryAfterSIGKILL(t *testing.T, hasSidecar bool, heldCount uint64) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	f := newFixture(t, func(o *Options) { *o = makeOptions(directory) })
	incarnation := f.Incarnation()
	// The ring may evict a trace once it is released, so each round also checks older traces that no other round does.
	isReleased := map[uint64]bool{}
	finishedCounts := []uint64{0}
	for round := range uint64(30) {
		f.restartBuffer(func() {
			killWriter(t, directory, hasSidecar, 1+min(random.IntN(4), 1), time.Duration(random.IntN(4000))*time.Microsecond)
		})
		requireEqual(t, "incarnation", incarnation, f.Incarnation())
		file, progress := mapProgress(t, directory)
		finishedCount := *progress
		require.NoError(t, file.Close())

		for number := finishedCount - min(finishedCount, pinLifetime-1); number < finishedCount; number++ {
			if number%pinnedTraceStride == 0 {
				requireSpans(t, makeCrashSpans(number), f.pinTrace(makeTraceID(number)).Data)
			} else if finishedCount-number <= heldCount && (number%5 == 0 || number%31 == round) && !isReleased[number] {
				isReleased[number] = true
				report := f.pinTrace(makeTraceID(number))
				requireSpans(t, makeCrashSpans(number), report.Data)
				f.releaseReport(report, true)
			}
		}
		// Each writer advances the clock by a minute, and a span is protected for ten.
		finishedCounts = append(finishedCounts, finishedCount)
		for number := finishedCounts[max(len(finishedCounts)-8, 0)]; hasSidecar && number < finishedCount; number++ {
			require.True(t, number%sidecarStride != 0 || f.HoldsSpans(makeSidecarID(number)), "sidecar trace %d of %d", number, finishedCount)
		}
		if actual := f.GetStatus().PinCount; actual > pinLifetime/pinnedTraceStride+1 {
			t.Fatalf("%d pins exist, expected at most %d", actual, pinLifetime/pinnedTraceStride+1)
		}
	}
}
