package buffer

// shareKeyCount is the number of recent keys over which pinShare averages.
const shareKeyCount = 2048

// pinShare holds exponentially decayed counts of the feed's keys and of the host's matches.
type pinShare struct{ keyCount, matchCount float32 }

func (s *pinShare) addKeys(count int) {
	factor := shareKeyCount / float32(shareKeyCount+count)
	s.keyCount, s.matchCount = s.keyCount*factor+float32(count), s.matchCount*factor
}

// GetPinShare returns model.HostLoad.PinShare.
func (b *Buffer) GetPinShare() float32 {
	return min(b.feed.share.matchCount/max(b.feed.share.keyCount, 1), 1)
}
