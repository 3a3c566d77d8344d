package main

import (
	"net/http"
	"slices"
	"time"
)

// protectedHistoryShare is the share of its host's history within which an accepted trigger must save a span.
const protectedHistoryShare = 0.75

// checkLossAfterAcceptance requires each span that a host held at some acceptance, whatever the status of the trace.
func (c *readChecker) checkLossAfterAcceptance(absent *writeEvent) {
	if absent.Status != http.StatusOK {
		return
	}
	for _, trigger := range c.triggers {
		if trigger.Status != http.StatusAccepted || trigger.End < absent.End {
			continue
		}
		history := c.getHistory(absent.Node, trigger.End)
		if float64(trigger.End-absent.Start) < protectedHistoryShare*float64(history) && !c.hasFaultBeforeOverwrite(absent, trigger) {
			c.reportRead(lostAfterAcceptance, "%s lacks %s, which its host held when trigger %q was accepted at %s",
				describeRead(c.read), describeWrite(absent), trigger.Name, trigger.End)
			return
		}
	}
}

// getHistory returns the least history_s of the probes around a time, or unlimitedTime if the ring had not wrapped.
func (c *checker) getHistory(host string, at time.Duration) time.Duration {
	history := unlimitedTime
	for _, probe := range c.getProbes(host, at, at) {
		if probe.Wrapped {
			history = min(history, probe.getHistory())
		}
	}
	return history
}

// hasFaultBeforeOverwrite reports whether the host itself failed before its ring overwrote the write, or
// lost its buffer before a deferred trace had a status, until which its pin may have been the only copy.
// Coordinators that are unreachable excuse nothing, so the readiness of the agent does not count.
func (c *readChecker) hasFaultBeforeOverwrite(write *writeEvent, trigger *triggerEvent) bool {
	start, end := write.Start-maxReconnectTime, c.read.End
	for _, probe := range c.getProbes(write.Node, trigger.End, end) {
		if probe.Wrapped && probe.Start-probe.getHistory() > write.End {
			end = probe.End
			break
		}
	}
	if index := slices.IndexFunc(c.reads, (*readEvent).isFinished); index >= 0 && c.wasDeferred() && c.hasNewBuffer(write.Node, start, c.reads[index].End) {
		return true
	}
	return c.hasFailed(write.Node, start, end) || c.wasInterrupted(write.Node, start, end)
}

// hasFailed reports whether the probes show that an agent was down, paused or restarted, other than in an upgrade.
func (c *checker) hasFailed(host string, start, end time.Duration) bool {
	probes := c.getProbes(host, start, end)
	for index, probe := range probes {
		previous := probes[max(index-1, 0)]
		isRestarted := probe.ProcessStart != previous.ProcessStart && !c.hasDeclaredFault(host, previous.Start, probe.End, faultUpgrade)
		if probe.isUnanswered() || isRestarted || probe.Incarnation != previous.Incarnation {
			return true
		}
	}
	return false
}

// checkStorageBeforeAcceptance requires a read that follows a 202 with stored: true to have the spans that a connected host held before that trigger.
// No later fault excuses their absence. checkCompleteness covers a complete read.
func (c *readChecker) checkStorageBeforeAcceptance() {
	if c.read.Status != http.StatusOK || c.read.TraceStatus == "complete" {
		return
	}
	for _, write := range c.listAbsentWrites(c.read) {
		for _, trigger := range c.triggers {
			if write.Status != http.StatusOK || trigger.Status != http.StatusAccepted || trigger.Unstored || write.End >= trigger.Start || trigger.End >= c.read.Start {
				continue
			}
			if start := write.Start - maxReconnectTime; !c.wasUnreachable(write.Node, start, trigger.End) && !c.hasLostBuffer(write.Node, start, trigger.End) {
				c.reportRead(acceptedBeforeStored, "%s lacks %s, although trigger %q was accepted at %s", describeRead(c.read), describeWrite(write), trigger.Name, trigger.End)
				return
			}
		}
	}
}
