// Package unresolved counts the recent gaps that a cluster setting could declare. It performs no I/O.
package unresolved

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	windowMinutes     = 10
	maxNamesPerMinute = 5000
	maxListedNames    = 1000
)

var settingByReason = map[model.Reason]string{
	client.ReasonCallUnresolved: client.SettingExternalDestinations,
	client.ReasonParentNotFound: client.SettingEdgeServices,
}

type entryKey struct{ name, setting string }

type entrySet map[entryKey]client.Unresolved

func (set entrySet) addEntry(entry client.Unresolved) {
	key := entryKey{entry.Name, entry.Setting}
	entry.Count += set[key].Count
	set[key] = entry
}

type bucket struct {
	unixMinute  int64
	entries     entrySet
	isTruncated bool
}

// Counter holds the counts of one coordinator. It is safe for concurrent use, and its zero value is ready.
type Counter struct {
	mutex   sync.Mutex
	buckets [windowMinutes]bucket
}

// CountGap ignores a reason that no setting can remove. name is the destination of the call, or the service of the span.
func (c *Counter) CountGap(now time.Time, id model.TraceID, reason model.Reason, name string) {
	setting, found := settingByReason[reason]
	if !found {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unixMinute := now.Unix() / 60
	current := &c.buckets[unixMinute%windowMinutes]
	if current.unixMinute != unixMinute || current.entries == nil {
		*current = bucket{unixMinute: unixMinute, entries: entrySet{}}
	}
	if _, isKnown := current.entries[entryKey{name, setting}]; isKnown || len(current.entries) < maxNamesPerMinute {
		current.entries.addEntry(client.Unresolved{Name: name, Setting: setting, Count: 1, ExampleTraceID: id})
	} else {
		current.isTruncated = true
	}
}

// ListEntries returns the counts of the window that ends at now.
func (c *Counter) ListEntries(now time.Time) client.UnresolvedList {
	var lists []client.UnresolvedList
	c.mutex.Lock()
	for _, counted := range c.buckets {
		if now.Unix()/60-counted.unixMinute < windowMinutes {
			lists = append(lists, client.UnresolvedList{Unresolved: slices.Collect(maps.Values(counted.entries)), Truncated: counted.isTruncated})
		}
	}
	c.mutex.Unlock()
	return MergeLists(lists)
}

// MergeLists sums the counts of each name, and keeps the most frequent names.
func MergeLists(lists []client.UnresolvedList) (merged client.UnresolvedList) {
	set := entrySet{}
	for _, list := range lists {
		merged.Truncated = merged.Truncated || list.Truncated
		for _, entry := range list.Unresolved {
			set.addEntry(entry)
		}
	}
	entries := slices.AppendSeq([]client.Unresolved{}, maps.Values(set))
	slices.SortFunc(entries, func(a, b client.Unresolved) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Setting, b.Setting))
	})
	return client.UnresolvedList{Unresolved: entries[:min(len(entries), maxListedNames)], Truncated: merged.Truncated || len(entries) > maxListedNames}
}
