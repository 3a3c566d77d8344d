package shard

import "time"

// The age of a resubmitted trigger is in the log as an age marker: a copy of its submission that directly follows it, with the negated
// age in Trigger.AcceptedAtUnixMicro. Earlier releases merge the copy with the original, so the command version is the same.

// AppendSubmission appends submission, and an age marker if age is positive. age is model.TriggerRequest.Age.
func AppendSubmission(dst []Submission, submission Submission, age time.Duration) []Submission {
	if dst = append(dst, submission); age.Microseconds() > 0 {
		submission.Trigger.AcceptedAtUnixMicro = -age.Microseconds()
		dst = append(dst, submission)
	}
	return dst
}

// getMarkedAge returns the age if submissions[index] is an age marker, and otherwise zero.
func getMarkedAge(submissions []Submission, index int) time.Duration {
	marker := &submissions[index]
	if marker.Trigger.AcceptedAtUnixMicro >= 0 || index == 0 {
		return 0
	}
	if original := &submissions[index-1]; original.TraceID != marker.TraceID || original.Trigger.AcceptedAtUnixMicro < 0 {
		return 0
	}
	return time.Duration(-marker.Trigger.AcceptedAtUnixMicro) * time.Microsecond
}

// CountTriggers returns the count of the submissions that are not age markers.
func (c *Command) CountTriggers() (count int) {
	for index := range c.Submissions {
		if getMarkedAge(c.Submissions, index) == 0 {
			count++
		}
	}
	return count
}
