# W280: a trace with `pin_capacity` becomes `complete` without the omitted span

- **Found by:** A model that tested the fixes of the core and wrote none of the code.
- **Symptom:** An agent with `--spill-size 0` omitted spans in a burst of triggers. The traces were triggered again, and the coordinators restarted before they had read the new pins.
  In one run, 4 of 180 traces were then `complete` without the span, and 14 more lacked it and stayed `incomplete`.
- **Cause:** The counts of a part include the omitted spans. So a reminder of the new pin seemed to add nothing, and the leader released the pin unread. A report of the same pin, sent
  before that release arrived, cleared the entry. The fetch then skipped the released blocks as stored. By reading, the fix of A252 extended this to late spans, because it lets
  a pin without the earlier spans clear the entry.
- **Fix:** If the host's part has `pin_capacity`, a pin with unreleased data is read and stored before its release. That applies to a running traversal and to a finished trace.
  The tester's script then ended with all 180 traces whole and `complete` in each run.
- **Other losses:** By reading, a report clears only two other kinds. Those from the counts of end records need a record that the part lacks, and a reminder with one is not
  released unread. Undelivered spans are not counted until their stream ends.
- **Test:** `TestReminderDoesNotReleaseASpanThatAnEarlierPinOmitted`, for first and late spans on both paths.
- **Cost:** Such a reminder causes a request and a further revision, which can store a span again. Reads remove the copy. Traces without the entry are not affected.
