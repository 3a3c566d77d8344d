package main

import (
	"net/http"
	"slices"
)

// The values of a read's gap.
const (
	gapNone      = "none"
	gapSuspected = "suspected"
	gapConfirmed = "confirmed"
)

// checkGapField applies to every read of a trace: it has a gap unless it is deferred, and then it has no status yet.
func (c *readChecker) checkGapField() {
	read := c.read
	if read.Status != http.StatusOK {
		return
	}
	isValid := slices.Contains([]string{gapNone, gapSuspected, gapConfirmed}, read.Gap)
	if read.Deferred {
		isValid = read.Gap == "" && read.isCollecting()
	}
	if !isValid {
		c.reportRead(invalidResponse, "%s has gap=%q and deferred=%t", describeRead(read), read.Gap, read.Deferred)
	}
}

// checkGap compares the gap of a finished read with the writes that it lacks. The referenced writes of a request form one
// tree with its root, so if one of them is absent, some stored record refers to an absent one, or no span is stored.
func (c *readChecker) checkGap(absentWrites []*writeEvent) {
	read := c.read
	hasConfirmedHost := slices.ContainsFunc(read.Missing, func(missing missingHost) bool { return missing.Confirmed })
	referencedIndex := slices.IndexFunc(absentWrites, func(write *writeEvent) bool { return !write.Unreferenced })
	switch {
	case read.TraceStatus == "complete" && read.Gap != gapNone, hasConfirmedHost != (read.Gap == gapConfirmed):
		c.reportRead(invalidResponse, "%s has gap=%q", describeRead(read), read.Gap)
	case read.TraceStatus == "incomplete" && read.Gap == gapNone && referencedIndex >= 0: // If complete, it is silently partial.
		c.reportRead(undetectedGap, "%s has no gap and lacks %s", describeRead(read), describeWrite(absentWrites[referencedIndex]))
	case read.Final && read.Gap != gapNone && len(absentWrites) == 0:
		c.Counts["final_whole_with_gap"]++
	}
}
