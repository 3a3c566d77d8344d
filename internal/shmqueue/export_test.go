package shmqueue

// WithSocketVersion makes a client ask for an earlier version, which is what an earlier agent would answer.
func WithSocketVersion(options ClientOptions, version uint8) ClientOptions {
	options.socketVersion = version
	return options
}
