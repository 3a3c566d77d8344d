package com.dalmorapay.retrace;

import io.opentelemetry.sdk.resources.Resource;

/** The resource and the scope of spans, as the other fields of ResourceSpans and ScopeSpans. */
final class Source {
  final Resource origin;
  final byte[] resource;
  final byte[] scope;

  // Guarded by the Recorder.
  QueueFile tableFile; // The file that tableOffset refers to.
  int tableOffset;

  Source(Resource origin, byte[] resource, byte[] scope) {
    this.origin = origin;
    this.resource = resource;
    this.scope = scope;
  }
}
