// Records every span, and leaves the sampled flag, which other exporters obey, to the service's own sampler.
'use strict';

const { trace } = require('@opentelemetry/api');
const { TRACE_STATE_KEY, setSampledLinks } = require('./visits');

/** @import { tracing as sdk } from '@opentelemetry/sdk-node' */

const [NOT_RECORD, RECORD] = [0, 1]; // SamplingDecision, which the SDK has moved between packages.

/**
 * @param {sdk.Sampler} delegate
 * @returns {sdk.Sampler}
 */
function createRecordingSampler(delegate) {
  return {
    shouldSample(context, traceId, name, kind, attributes, links) {
      const result = delegate.shouldSample(context, traceId, name, kind, attributes, links);
      setSampledLinks(links);
      return {
        decision: result.decision === NOT_RECORD ? RECORD : result.decision,
        attributes: result.attributes,
        traceState: (result.traceState ?? trace.getSpanContext(context)?.traceState)?.unset(TRACE_STATE_KEY),
      };
    },
    toString: () => `Retrace{${delegate}}`,
  };
}

exports.createRecordingSampler = createRecordingSampler;
