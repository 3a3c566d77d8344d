package traversal

// InlineCreditBytes is the most span data that a report has unless it answers a fetch.
const InlineCreditBytes = maxInlineCredit
