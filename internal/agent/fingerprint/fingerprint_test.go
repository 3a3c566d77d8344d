package fingerprint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

const setBytes = 128 << 10

func newOverwrittenSet() *OverwrittenSet {
	set := NewOverwrittenSet(make([]byte, setBytes), make([]byte, GetMaxExtensionBytes(setBytes)))
	set.Initialize(0)
	return set
}

func drawKeys(seed uint64, count int) []model.FeedKey {
	keys, random := make([]model.FeedKey, count), rand.NewPCG(seed, 0)
	for index := range keys {
		keys[index] = model.FeedKey(random.Uint64() >> 24)
	}
	return keys
}

func makeHash(key model.FeedKey) uint64 { return uint64(key)<<remainderBits | uint64(key)%1009 }

// requireCoverage checks a set to which keys[i] was added with time i+1, and returns the number of keys that it covers.
func requireCoverage(t *testing.T, set *OverwrittenSet, keys []model.FeedKey) int {
	forgottenCount, falseMatchCount := int(set.GetForgottenTime()), 0
	for index, key := range keys {
		state, arrivedBy := set.Find(makeHash(key))
		if index < forgottenCount {
			falseMatchCount += min(int(state), 1)
		} else if state == StateAbsent || int(arrivedBy) <= index || state == StateLost && int(arrivedBy) > index+200 {
			t.Fatalf("key %d of %d has state %d and time %d, with forgotten time %d", index, len(keys), state, arrivedBy, forgottenCount)
		}
	}
	require.LessOrEqual(t, falseMatchCount, 3)
	return len(keys) - forgottenCount
}

func TestOverwrittenSetHoldsExactlyWhatItCovers(t *testing.T) {
	set, keys := newOverwrittenSet(), drawKeys(1, 120_000) // The epoch wraps around three times.
	for index, key := range keys {
		set.Add(makeHash(key), Fragment{LastArrivedAt: summary.Time(index + 1), IsFirst: true})
		if index%9973 == 0 {
			require.GreaterOrEqual(t, requireCoverage(t, set, keys[:index+1]), min(index+1, setBytes*2/11))
		}
	}
}

func TestOverwrittenSetReportsShorterCoverageAfterCollisions(t *testing.T) {
	set, keys := newOverwrittenSet(), []model.FeedKey(nil)
	for key := range model.FeedKey(2000) { // All have one home bucket.
		set.Add(makeHash(key), Fragment{LastArrivedAt: summary.Time(key + 1), IsFirst: true})
		keys = append(keys, key)
	}
	require.LessOrEqual(t, requireCoverage(t, set, keys), maxProbeCount*slotsPerBucket)
}

func TestOverwrittenStates(t *testing.T) {
	first, firstStored, next, nextStored := Fragment{IsFirst: true}, Fragment{IsFirst: true, IsStored: true}, Fragment{}, Fragment{IsStored: true}
	for name, test := range map[string]struct {
		fragments []Fragment
		expected  State
	}{
		"one summary":                   {[]Fragment{first, next}, StateLost},
		"stored summary":                {[]Fragment{first, nextStored}, StateAbsent},
		"late record":                   {[]Fragment{firstStored, next}, StateLost},
		"two stored summaries":          {[]Fragment{firstStored, first, nextStored}, StateAbsent},
		"stored summary after lost one": {[]Fragment{first, first, nextStored}, StateLostEarlier},
	} {
		set := newOverwrittenSet()
		for _, fragment := range test.fragments {
			set.Add(0, fragment)
		}
		actual, _ := set.Find(0)
		require.Equal(t, test.expected, actual, name)
	}
}

func countMatches(set *TriggerSet, keys []model.FeedKey) (count int) {
	for _, key := range keys {
		if set.MayContain(key) {
			count++
		}
	}
	return count
}

func TestTriggerSetRetention(t *testing.T) {
	for name, test := range map[string]struct {
		ratePerSecond, minSeconds int
		maxFalseMatchRatio        float64
	}{
		"quiet":          {10, 600, 0.001},
		"at capacity":    {setBytes * 3 / 4 / 120, 120, 0.13},
		"above capacity": {setBytes * 3 / 4 / 6, 10, 0.7},
	} {
		set, secondCount := NewTriggerSet(make([]byte, setBytes)), 3*test.minSeconds
		keys := drawKeys(2, secondCount*test.ratePerSecond)
		for second := range secondCount {
			set.Add(keys[second*test.ratePerSecond:][:test.ratePerSecond])
			set.Expire(summary.Time(second+1)*1e9, 10*time.Second, 10*time.Minute)
			require.GreaterOrEqual(t, second+1-int(set.GetForgottenTime()/1e9), min(second+1, test.minSeconds), name)
		}
		covered := keys[int(set.GetForgottenTime()/1e9)*test.ratePerSecond:]
		require.Less(t, len(covered), len(keys), name)
		require.Equal(t, len(covered), countMatches(set, covered), name)
		require.Less(t, float64(countMatches(set, drawKeys(3, 100_000)))/100_000, test.maxFalseMatchRatio, name)
	}
}

func TestKeyCacheTellsApartKeysThatDifferInOneBit(t *testing.T) {
	const key = model.FeedKey(0x12_3456_789a)
	cache := NewKeyCache(8<<10, 100_000)
	cache.RebuildFilter(new(OverwrittenSet), func(func(model.TraceID) bool) {})
	cache.AddTrace(key)
	require.Equal(t, []model.FeedKey{key}, cache.AddKeys([]model.FeedKey{key ^ 0x03, key, key ^ 0x300}))
	require.True(t, cache.ContainsKey(key))
	for bit := range 8 * model.FeedKeyBytes {
		require.False(t, cache.ContainsKey(key^1<<bit), "bit %d", bit)
	}
}

func TestOverwrittenSetTellsApartTracesWithOneKey(t *testing.T) {
	for _, extensionBytes := range []int{0, 10_000, GetMaxExtensionBytes(setBytes)} {
		set := NewOverwrittenSet(make([]byte, setBytes), make([]byte, extensionBytes))
		set.Initialize(0)
		for _, key := range drawKeys(4, 3000) {
			first, second, absent := makeHash(key), makeHash(key)^1, makeHash(key)^1<<23
			set.Add(first, Fragment{IsFirst: true})
			set.Add(second, Fragment{IsFirst: true})
			set.AddStored(first, summary.Time(0).Add(time.Hour))
			state, _ := set.Find(absent)
			require.Equal(t, StateAbsent, state)
			require.False(t, set.ContainsStored(absent))
			var actual []uint64
			for _, match := range set.AppendMatches(nil, key) {
				actual = append(actual, match.Hash)
			}
			require.ElementsMatch(t, []uint64{first, second}, actual)
			set.Remove(first)
			state, _ = set.Find(second)
			require.Equal(t, StateLost, state)
		}
	}
}

// The sizes are those of a 1 GB buffer.
func TestFullSetOfOverwrittenTracesHasNoFalseMatchOfAHash(t *testing.T) {
	set := NewOverwrittenSet(make([]byte, 27_000_000), make([]byte, GetMaxExtensionBytes(27_000_000)))
	set.Initialize(0)
	random := rand.NewPCG(1, 2)
	for range 5_000_000 {
		set.Add(random.Uint64(), Fragment{LastArrivedAt: 1, IsFirst: true})
	}
	require.Zero(t, set.GetForgottenTime())
	keyMatchCount := 0
	for range 3_000_000 {
		hash := random.Uint64()
		if len(set.AppendMatches(nil, getKey(hash))) > 0 {
			keyMatchCount++
			state, _ := set.Find(hash)
			require.Equal(t, StateAbsent, state)
		}
	}
	require.Greater(t, keyMatchCount, 5)
}

func TestKeyCacheKeepsKeysForTheExportWaitInAStorm(t *testing.T) {
	const keysPerSecond, exportWaitSeconds = 120_000, 6
	cache, keys := NewKeyCache(0, 1_000_000), drawKeys(5, 20*keysPerSecond)
	cache.AddKeys(keys)
	for _, key := range keys[len(keys)-exportWaitSeconds*keysPerSecond:][:10_000] {
		require.True(t, cache.ContainsKey(key))
	}
	require.False(t, cache.ContainsKey(keys[0]))
}
