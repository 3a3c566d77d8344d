package query_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

const (
	// urlBuilderBytes holds about 50 traces of addURLs, whose values exceed a dictionary with the eleventh.
	urlBuilderBytes = 120 << 10
	urlsPerTrace    = 200
)

// urlStore has traces with more URLs than a dictionary takes.
type urlStore struct {
	*orderStore
	random *rand.Rand
	urls   [][]any // By the number of the trace, less one.
}

func newURLStore(t *testing.T, seed uint64) *urlStore {
	s := &urlStore{orderStore: newOrderStore(t), random: rand.New(rand.NewPCG(seed, 0))}
	s.reopenIndex()
	return s
}

// reopenIndex starts an empty one.
func (s *urlStore) reopenIndex() {
	s.directory = s.t.TempDir()
	s.OpenIndex(s.t, s.directory, urlBuilderBytes)
}

func (s *urlStore) drawURL() string {
	var path strings.Builder
	for range s.random.IntN(6) {
		path.WriteString(drawOne(s.random, "/", "-", ":", "a", "B", "0", "q", "é", " ", "orders"))
	}
	return fmt.Sprintf("%s?id=%016x", &path, s.random.Uint64())
}

func (s *urlStore) addURLs(traceCount int, start time.Time) {
	for range traceCount {
		urls := make([]any, urlsPerTrace)
		for index := range urls {
			urls[index] = s.drawURL()
		}
		s.urls = append(s.urls, urls)
		trace := newTestTrace(len(s.urls), start)
		message := createMessage("get", start, time.Second, false, otlptest.NewAttribute("url", urls), otlptest.NewAttribute("number", len(s.urls)))
		s.AddRevision(trace.createRevision("slow", trace.createSpan(otlptest.NewSource("web"), "h", 1, 0, message)))
		if len(s.urls)%50 == 0 {
			s.SealPack()
		}
	}
	s.catchUp()
}

func formatSubstringCondition(substring string) string {
	return fmt.Sprintf("span.url =~ %q", ".*"+regexp.QuoteMeta(substring)+".*")
}

// searchID looks for 12 digits of one ID of a trace, and returns the count of matches and that of reads.
func (s *urlStore) searchID(number int) [2]int {
	url := s.urls[number-1][0].(string)
	matchCount, readCount := s.search("{ "+formatSubstringCondition(url[len(url)-15:len(url)-3])+" }", model.Query{Limit: 1000})
	return [2]int{matchCount, readCount}
}

func TestSubstringsOfUniqueValuesEqualPlainEvaluation(t *testing.T) {
	s := newURLStore(t, 1)
	s.addURLs(330, baseTime)
	for range 60 {
		url := []rune(drawOne(s.random, drawOne(s.random, s.urls...)...).(string))
		start := s.random.IntN(len(url))
		substring := string(url[start : start+1+s.random.IntN(len(url)-start)])
		minNumber := drawOne(s.random, 0, 0, s.random.IntN(len(s.urls)))
		expectedCount := 0
		for _, urls := range s.urls[minNumber:] {
			if strings.Contains(fmt.Sprintf("%q", urls), substring) {
				expectedCount++
			}
		}
		text := fmt.Sprintf("{ %s && .number > %d }", formatSubstringCondition(substring), minNumber)
		matchCount, readCount := s.search(text, model.Query{Limit: 1000})
		require.Equal(t, expectedCount, matchCount, text)
		if regexp.MustCompile("[0-9a-f]{10}").MatchString(substring) {
			require.Equal(t, matchCount, readCount, text)
		}
	}
	matchCount, _ := s.search(`{ span.url !~ ".*0123456789ab.*" || `+formatSubstringCondition("0123456789ab")+" }", model.Query{Limit: 1000})
	require.Equal(t, len(s.urls), matchCount)
}

func TestPurgeAndAgeRemoveTokens(t *testing.T) {
	s := newURLStore(t, 2)
	s.addURLs(150, baseTime)
	hasTokens := func(number int) bool {
		url := s.urls[number-1][0].(string)
		id, err := hex.DecodeString(url[len(url)-16:])
		require.NoError(t, err)
		content, _ := s.readFiles()
		return strings.Contains(content, string(id))
	}
	require.True(t, hasTokens(20))
	s.Purge(otlptest.NewTraceID(20))
	s.catchUp()
	assert.False(t, hasTokens(20))
	assert.Equal(t, [2]int{1, 1}, s.searchID(21))

	s.addURLs(400, baseTime.Add(25*time.Hour))
	assert.False(t, hasTokens(21))
	assert.Equal(t, 1, s.searchID(21)[0])
	assert.True(t, hasTokens(500))
}

func TestFollowerCopiesFilesAndSucceedsTheBuilder(t *testing.T) {
	s := newURLStore(t, 3)
	builder := s.Index
	builderBytes := func() int64 {
		fileBytes, _ := builder.CountBytes()
		return fileBytes
	}
	s.Peer = builder
	s.FollowsPeer = true
	s.reopenIndex()
	for range 8 { // The builder merges files that the follower has.
		require.NoError(t, builder.CatchUp(t.Context()))
		readCount := s.PageReadCount
		s.addURLs(50, baseTime)
		require.Equal(t, readCount, s.PageReadCount, "the follower has read pages")
		require.True(t, s.Index.IsGapless())
	}
	followerBytes, _ := s.Index.CountBytes()
	assert.InDelta(t, 0.3, float64(followerBytes)/float64(builderBytes()), 0.15, "the follower has each row once, and no tokens")
	matchCount, readCount := s.search("{ .number = 7 }", model.Query{Limit: 10})
	require.Equal(t, 1, matchCount)
	require.Greater(t, readCount, 50, "the pages that the builder has not written are scanned")
	require.Less(t, readCount, 110)

	s.Peer = nil
	s.catchUp()
	matchCount, readCount = s.search("{ .number = 7 }", model.Query{Limit: 10})
	require.Equal(t, [2]int{1, 1}, [2]int{matchCount, readCount})
}
