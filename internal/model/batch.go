package model

// KeyClass says what a host does with the traces that have a key of the feed. It watches a key of any class.
type KeyClass uint8

const (
	// KeyReport makes the host pin and report the traces.
	KeyReport KeyClass = iota
	// KeyRenewal is an earlier key that the host may have discarded. The host reports only the traces that are not stored.
	KeyRenewal
	// KeyDeferred makes the host pin the traces and send no span.
	KeyDeferred
	// KeyClassCount is the number of classes.
	KeyClassCount
)

// KeyClassSet has bit 1<<class for each member.
type KeyClassSet uint8

// Contains reports whether class is a member.
func (set KeyClassSet) Contains(class KeyClass) bool { return set&(1<<class) != 0 }

// FeedBatch holds at most one section of each shard, with the keys of all sections in common lists. A host derives the
// shard of a match from the trace's hash, so it knows only that the key's position is in that section.
type FeedBatch struct {
	Sections []BatchSection
	Keys     [KeyClassCount][]FeedKey
}

// BatchSection is one shard's part of a FeedBatch.
type BatchSection struct {
	*Feed // Its lists of keys are not used.
	// Classes has the classes in which the section has keys.
	Classes KeyClassSet
}

// Reset empties the batch.
func (batch *FeedBatch) Reset() {
	batch.Sections = batch.Sections[:0]
	for class := range batch.Keys {
		batch.Keys[class] = batch.Keys[class][:0]
	}
}

// AddKeys adds the keys of section, and returns their classes.
func (batch *FeedBatch) AddKeys(section *Feed) KeyClassSet {
	class := KeyReport
	if section.IsRenewal() {
		class = KeyRenewal
	}
	return batch.addClass(class, section.Keys) | batch.addClass(KeyDeferred, section.DeferredKeys)
}

func (batch *FeedBatch) addClass(class KeyClass, keys FeedKeys) KeyClassSet {
	if len(keys) == 0 {
		return 0
	}
	for index := range keys.Len() {
		batch.Keys[class] = append(batch.Keys[class], keys.At(index))
	}
	return 1 << class
}

// CountKeys returns the number of keys in all classes.
func (batch *FeedBatch) CountKeys() (count int) {
	for _, keys := range batch.Keys {
		count += len(keys)
	}
	return count
}
